# A compact coding for the store's tables

**In format 9 the tables take a third fewer bytes a write, and a parcel keeps 5.4 to 5.5 KB in place of 6.6.** A cold write still takes one read.
A whole history still takes about twice the reads of format 8, which is over the bound that was set. Its last event now takes one read, where format 8 took up to five.

## The problem

With [event files](event-files.md), a checkpoint wrote 303 bytes for a write whose text has 75. Each write had its key three times, its client twice, and the names of its fields and its state twice.
S2 found some of that within a pack, but not the clients: a shard's part of a checkpoint has about 200 writes, from 900 hub servers.

## The design

| Part | What it does | File in `internal/storage` |
|---|---|---|
| Coded packs | A plain pack is coded on its way to the table, and decoded when it is read. All other code, and all weights, see plain packs. | `store/encode.go`, `decode.go` |
| Shapes and clients | Heads and answers are split into shapes and numbers by the coder of [the logs](compact-coding.md). Shapes, clients and fields get numbers in a dictionary. | `model/compact/parts.go` |
| Keys | A key repeats the start of the last. If the rest has only hexadecimal digits, two share a byte. A client that has no number is coded as two such keys. | `store/key_coding.go` |
| Distances | A seq is a distance from the last one in its pack. A head's deadline is one from the pack's first, and an answer's from its seq. | `store/encode.go` |
| Heads carry their pointers | A record's cuts and pointers follow its head, so most segments of the tree have one table and not two. The store remembers what the last 1,024 heads that it read carried. | `store/carried.go` |

**The dictionary is a part of the table's index.** Nobody can find a pack without the index, so the dictionary costs no read, and a reader can start at any pack.
The index's budget of memory, its checksum, the scrub and the salvage all cover the dictionary with no code of their own. Damage to it costs the shards of that table, as damage to the index does.
It has at most 72 KiB. By estimate, an event file of the standard load has 20 to 32 KB, which adds about an eighth to a merged file's index.

**A name leaves with the last item that has it.** A dictionary has only names from its own table's items, and no keys or texts of events. A merge or a copy makes a new one.
A patch keeps the numbers, so that the other packs stay as they are, and empties each name that no live event uses.
A patched pack is coded with the same numbers. An item that is left out takes more bytes with it than its successor's distances can gain, so the pack fits. If it ever does not, the file is copied.

A head carries all of its record's stretches in that segment, or none. Events that lie in the tree, and over 2 KB of pointers, go to the table of events as before.
A merge whose inputs have many such events lets no head carry anything, since a reader would read the head only to learn that.

## The numbers

These are counts from `BenchmarkTarget`, which [Event files](event-files.md#the-numbers) describes, with the merges of [Even merges](even-merges.md). "Before" is the same commit with the coding and the carrying switched off by hand.

    go test ./internal/storage/store -run '^$' -bench 'Target$' -benchtime 31250x -aged.shards 12 FLAGS

| Flags | A merged file | A checkpoint | Bytes a write, before | After | Kept a parcel, before | After |
|---|--:|--:|--:|--:|--:|--:|
| `-aged.segment 32768` | 128 KB | 100 writes | 651 | 451 | 6,497 | 5,907 |
| `-aged.segment 4000000 -target.checkpoint 0.006` | 16 MB | 100 writes | not run | 412 | not run | 5,539 |
| The same, with `-target.early 500` | 16 MB | 100 writes | 663 | 427 | 6,688 | 5,488 |
| `-aged.segment 4000000 -target.checkpoint 0.1` | 16 MB | 1,700 writes | 443 | 280 | 6,649 | 5,443 |

The first three have two tiers of merges of runs, as the target has, and the last has one. **Small tables understate the gain**, because a client gets its number only when it comes a second time in a table.
A real checkpoint has some 100,000 writes, and a real merged file 512 MB. Three real nodes under the standard load, at 40,000 writes a second on 200 shards, wrote 119 bytes a write in checkpoints and 3 in merges of the tree.
That run of 70 s was too short for a merge of runs or of completion records.

### What each part gains by itself

This is the last row above, before the clients without numbers were shortened.

| | Bytes a write | Kept a parcel |
|---|--:|--:|
| Nothing | 443 | 6,649 |
| All but the numbers of clients | 316 | 6,291 |
| All but the carrying | 299 | 5,523 |
| All but the digits of keys | 298 | 5,526 |
| All | 293 | 5,512 |
| All, with shorter clients that have no number | 280 | 5,443 |

### Processor time

`BenchmarkCoding` times one item of a checkpoint of scans. The machine was shared, so these are the best of six or eight runs, and they differ by a tenth between such sets.

| Item | Plain bytes | With S2 | Coded | S2, ns to encode and decode | The coding, ns |
|---|--:|--:|--:|--:|--:|
| A head with its pointer | 91 | 32 | 17 | 89, 47 | 166, 133 |
| An event of 100 bytes | 175 | 142 | 116 | 187, 51 | 105, 80 |
| A completion record | 81 | 58 | 26 | 139, 45 | 142, 93 |

So a checkpoint spends about as much as one that compresses, and a merge a third more. **A node that did not compress pays more than before.** On the real nodes above the encoder had 4.5% of the samples, before its last speed-up.
No run compared the two builds at peak load.

## Histories

Each history is read just after its head, as an owner does for a record that it has not cached. A wave is one set of reads that go to the disk side by side. The flags are those of the second row above.

| After the head, which takes one read | Format 8 | Format 9, before | After |
|---|--:|--:|--:|
| Any parcel: reads, and waves | 1.4 in 1.0 | 3.3 in 2.0 | 2.3 in 1.1 |
| A parcel under way | 5.3 in 1.0 | 12.4 in 2.0 | 11.0 in 1.9 |
| The last event of a parcel under way | 5.2 in 1.0 | not run | 1.0 in 1.0 |
| Kilobytes for any parcel, and for one under way | 21, 33 | 29, 40 | 23, 30 |

The column "before" is from the run with early erasures. If the owner has the head cached, format 9 takes one more read, and a settled parcel one more wave.

With its head, the request for any parcel takes 1.4 times the reads of format 8, and about as many waves. **The request for a parcel under way takes 1.9 times the reads and 1.5 times the waves.**
About four of those reads are for pointers, and seven for events. A coding cannot lower either. More merges can, and these are their costs:

| Segments that fill a cell | Runs merged at once | Reads under way | Reads for any parcel | Bytes a write |
|--:|--:|--:|--:|--:|
| **12** | **64** | 11.0 | 2.3 | 412 |
| 4 | 64 | 9.4 | 2.2 | 428 |
| 4 | 16 | 7.2 | 1.6 | 645 |
| 4 | 8 | 6.2 | 1.7 | 662 |

The tables may write about 470 bytes. The rows that meet the bound on reads exceed that, and each copy costs processor time too, so the merges stayed as they were.

## The options

None of the rejected options was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is the dictionary? | In each table's index | In each pack: by estimate a client would still take 9 bytes and not 2, as few repeat within a pack. One for the whole store: merges could copy coded bytes, but clients get new names with each start, and damage to it would cost every shard. |
| Who knows the coding? | Only the step between a plain pack and its table | Every cursor and writer. That would spare a copy and a parse, but formats 5 to 8 and snapshots need the plain form anyway. |
| How does a history find its events without the older heads? | It does not | Filters on event files. A large store has up to 4,096 unmerged files, and to ask each would take longer than the four reads. |
| How is one head found in a pack? | Each head has its length, so a search decodes only keys. That costs a byte a head. | To decode the pack, which would take about 6 µs. |

## What went wrong on the way

- The first encoder took a pack's first origin as its base in tables of events too, and stored that base only for heads. A test of patches caught it, since its packs are so small that pointers leave their heads.
- We expected carrying alone to spare a read. It spares none, because a direct read leaves nothing in the kernel's cache. The store must remember what the head carried.

## How it is tested

`coding_test.go` codes random packs and decodes them to the same bytes, and has a stored sample. It shows that a state, a client and a field are in the dictionaries, erases their parcels, and finds them gone, after a patch and after a copy.
It spoils a name in each kind of dictionary, and it counts the reads of a head and a history. The tests of erasure search every pack raw, decompressed and decoded.

Six lines of the coding and of [staged runs](staged-runs.md) were broken by hand. Five failed a test at once. The sixth, which checks the key of a remembered head, needed a new test.
At d9e7bc5e the simulator ran 4,000 fresh seeds of the real store in format 9, and 4,000 with an upgrade. One failed: in seed 3005000000007803769 a disk that had been put back was taken for a fork.
That seed has no wrong answer and no error of the store. Its cause was [a late packet from a destroyed disk](bugs/old-disk-forks-from-a-fellow.md), and is fixed.

## What is left

1. [The reads of a history](history-reads.md) has since brought a parcel under way within the bound, at its owner.
2. A merge of runs decodes and codes each event. It could copy the text once and only renumber the client.
3. A head with over about 500 bytes of shape, or a history with notes, gets no number for its shape. Such heads shrink only by their keys, and by S2 on the bottom level.
