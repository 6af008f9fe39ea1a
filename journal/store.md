# The store: buffered, sorted and packed

Each write changes three things on each replica: the record's current values (its *head*), an event of its history, and the answer that is kept for retries. With one Pebble key for each,
that cost 23.6 µs a replica, which for three is more than a whole write may cost. So the store gathers writes in memory, as the log has already made them durable, and at each checkpoint hands Pebble
sorted tables with many things packed under one key. That costs 2.7 µs. Later the heads were packed too, which cut the bursts of background work from 2.5 cores to 1.5.
Later still it was [brought to 1.3 µs](#towards-the-floor), in a running node.
The price is a second merging layer on top of Pebble, which we must keep up ourselves. It has since [replaced Pebble](old-store.md).

## The first design

Heads have since left Pebble's compactions: see [below](#heads-packed-and-merged-in-tiers).

### The problem

Every write changes three things on three replicas: a head, usually an event,
and a completion record. The measurements made before the design put one Pebble
key for each at 22 µs a replica. That is 65 µs a write, and the budget for
everything is 48.

### The engine

We kept Pebble and did not measure another engine. It is pure Go, ingests sorted
tables atomically, checksums its blocks, and comes with a fake disk that can
crash. The cost looked to be in how many keys we gave it and how often it
rewrote them, which no other LSM tree would change.

### What was measured

    go test ./internal/storage/store -run '^$' -bench StandardLoad -benchtime 30000000x -timeout 1h

This is the standard load's shape on 2,000 shards at 250,000 writes a second,
with a checkpoint every 96 MiB. CPU and bytes are for the second half of the run.
Reads are medians afterwards, with a 256 MiB cache and the files in the page
cache. The machine was busy with other work, and each figure is one run unless
it shows two. CPU moved by up to a third between runs; bytes hardly at all.

| | CPU µs a write | bytes written | absent head µs | head | whole history | old retry | Find, nothing there |
|---|--:|--:|--:|--:|--:|--:|--:|
| One key a thing (96ea799) | 23.6 | 1,420 | 15 | 37 | 103 | 80 | 55 |
| A buffer for each shard (b9d60dd) | 3.0, 4.0 | 274 | 10, 7 | 22, 25 | 145, 157 | 13, 17 | 98, 115 |
| One tape for all (99a3370) | 2.8, 2.7 | 256 | 19, 20 | 34, 49 | 137, 186 | 14, 20 | 70, 109 |
| The same, `compactAtSublevels` 2 instead of 8 | 3.9 | 417 | 7 | 26 | 182 | 11 | 91 |
| The same, 90 million writes | 3.7 | 437 | 21 | 46 | 304 | 27 | 669 |
| **The tape, with the fastest compression** | **2.7, 2.7** | **176** | 14, 17 | 40, 37 | 156, 143 | 16, 15 | 71, 72 |

One key a thing could not keep up: it managed 158,000 writes a second and ended
3.7 GiB behind with its compactions, so its true cost is higher. The time of a
head depends on how many sublevels the run happens to end with.

The cost still grows with the number of heads, as the longer run shows. We have
not measured a store larger than memory, nor what checkpoints do to the log's p99.

`BenchmarkOneHistory` puts every write in one history. From 100,000 events to 10
million, a checkpoint stays at 1.8 to 1.9 µs a write, a page of 100 goes from 39
to 92 µs, and moving the shard from 2.5 to 3.3 µs a write.

### The decisions

**No memtable.** The log is durable already, so Apply only copies, and a
checkpoint sorts and ingests. The data then matches the summaries exactly, and
nothing is applied twice after a crash.

**One key a write, or fewer.** Texts are written once, packed, under keys that
start with the checkpoint's epoch. Something must say where each event is, and a
key for each would double the keys that compactions carry. So the first 32
positions of a history ride in the head's value, added by a merge operator. The
price is on reads: a head is gathered from every level that has it, and a
history takes a seek for each checkpoint that it spans. Owners cache heads, and
all three replicas write, so we chose cheap writes. Eight sublevels before a
compaction is the same choice. To delete a record later takes one range of keys,
though reclaiming its texts would need a rewrite that checks the heads.

**Completion records in merged segments.** We weighed three layouts on paper:

- Spans of seq. A client whose clock lags writes into old spans, which Pebble
  must then rewrite, and proving that a client has nothing later takes a seek
  in every span since.
- One segment for each checkpoint, never touched again. At peak that is about
  450 seeks across a window, and 40,000 across a day.
- The same, but merging 16 neighbours at a time, up to 8 GiB. It costs 0.3 µs a
  write, and leaves a few dozen segments in a window and roughly 150 in a day at peak.

We built the third. A client's records rise from segment to segment, so Find
starts at the oldest segment that reaches the seq and stops at the first record.
A retry takes a seek or two. Finding nothing takes one for each later segment.

**Expiry by rewriting.** We meant to drop whole files, but an idle shard's
`KeptFrom` stands still, and one such shard would pin every file that it is in.
Each segment keeps 32 to 64 samples, and is rewritten once half are garbage. So
garbage stays below about half of the disk, and some can linger while it does.

**Slots.** Keys name a slot, not a shard. Otherwise removing a shard would need a
tombstone in every segment. With slots, a snapshot is staged straight into the
database, Replace writes two small keys, and the rewrite above collects the rest.

**Pebble's value separation** would have done much of this for us. It is marked
experimental in this version, so we did not try it.

### Wrong guesses, and what failed

- We thought a copy into the shard's own buffer would be nearly free. It took
  0.85 µs in the profile, because with 2,000 buffers every step misses the
  cache. On one tape Apply takes 0.03 µs, but the checkpoint pays 0.24 to gather
  each shard's entries. The gain in the table is smaller than the profile promised.
- Sorting integers in place of names took the sort from 0.36 to 0.26 µs. We had
  expected 0.1.
- We turned compression off, since the events are incompressible. But heads and
  records are not, and the fastest setting saved a third of the bytes for no CPU
  that we could measure.
- A first draft of the tape let each index catch up alone. Reasoning about two
  readers showed that one could then see a client's later record and miss an
  earlier one, and call an applied write superseded. All indexes of a buffer now
  cover the same entries (`TestOvertakenReaderSeesNoGap`).
- Pebble takes a flipped bit in its manifest for a torn write, and opens an older
  state without a word. A file whose name has the last epoch catches that. Pebble
  also does not call a missing or short table corruption, and panics when a
  directory's sync fails; `options.go` and `disk.go` deal with these.
- A long run of the model test hung. The cause was in Pebble's fake disk, whose
  `Link` takes a read lock twice and deadlocks with `CrashClone`.

## Heads: packed, and merged in tiers

### The problem

[The store](store.md) first gave each head a Pebble key, and left them to Pebble's compactions.
Over minutes that showed three costs. Compactions ran flat out on up to two cores, so a rate that
passed for 15 s failed over two minutes. Each rewrote the whole base level, which grows with the
number of records. And a new key, one write in twelve, opened a table on every level to learn
that it was new: 39 µs each in a busy node.

### The design

Heads are now kept as completion records are (d0066b8): packed into segments that Pebble never
touches, and merged by our own tidier. A segment is merged with all newer ones once they are seven
times its size, or twice for the oldest, so the count stays logarithmic whatever the sizes. Each
segment has a Bloom filter in memory, and most new keys never reach Pebble. When the filters
outgrow their budget one is folded in half, which costs reads and never an answer.

    go test ./internal/storage/store -run '^$' -bench StandardLoad -benchtime 24000000x

These four ran side by side, on three cores each, and are one run each. "Cores" is the 99th
percentile over spans of 50 ms, with the benchmark's own load in it. Reads are medians in µs.

| 24 million writes | CPU µs a write | Bytes written | Cores | Absent head | Head | Whole history | Old retry |
|---|--:|--:|--:|--:|--:|--:|--:|
| A key a head (3e48021) | 3.4 | 164 | 2.5 | 8.6 | 29 | 141 | 8 |
| Segments (f48f9ad) | 3.2 | 159 | 1.5 | 1.4 | 16 | 164 | 12 |
| With blocks of 16 KiB for 4 | 2.9 | 153 | 1.4 | 1.6 | 24 | 238 | 9 |
| And no compression | 2.6 | 219 | 1.2 | 1.9 | 18 | 243 | 12 |

Pebble wakes a goroutine for each block that it writes, which is why large blocks are cheaper.
We took the last row for a checkpoint's heads and records, which are merged within seconds, and
large blocks for all records. Merged heads and texts keep small, compressed blocks, for their readers (8a0297f).

The gap widens with time. These two ran side by side on ten very busy cores, so their reads are slow and noisy:

| 90 million writes | CPU µs a write | Bytes written | Cores | Absent head | Head | Whole history | Old retry |
|---|--:|--:|--:|--:|--:|--:|--:|
| A key a head | 4.1 | 256 | 2.2 | 35 | 64 | 314 | 30 |
| Segments | 2.5 | 221 | 1.6 | 94 | 27 | 471 | 32 |
| Segments again, alone | 3.3 | 244 | 1.8 | 1.8 | 22 | 312 | 29 |

We did not find out why an absent head once took 94 µs. Our guess is that the tidier was starved, and that the
filters of the segments that piled up crowded out the large ones. It now hurries as heads pile up, and folds by harm instead of by size.

In a cluster at 150,000 a second, from the 60th to the 95th second, one node's store took 19 s of CPU before and
17 after (7a9382e): reading heads went from 5.1 to 2.9, and merging and compacting from 5.4 to 6.1. So at that age
the gain is in smoothness, and hardly in CPU.

The gain in CPU is smaller than we had guessed (half). Pebble's work for each key went, but a tiered
merge still passes over a head two or three times, and compression and system calls cost the same.
The price is disk: a head can be in every segment, so the store was 7 to 18% larger, and overwritten heads
can take three times the room of the live ones, or four during a merge.

### Smoothing

All background work then ran in stints of 300 µs with a rest of 1 ms, and each sign of being behind
doubled the stint (`pacer.go`). That includes Pebble's compactions, through the files that they write.
They are left with deadlines and the later events of long histories. With every history long
(`-bench LongHistories`), CPU went from 4.5 to 4.1 µs a write, and cores from 2.6 to 1.8.

A merge of gigabytes takes minutes at that pace. So that new segments do not pile up meanwhile, a
rewrite stops to do the chores among those that came after it began. It is still one goroutine, and so at most about one core.

A segment of completion records used to be rewritten when half had expired, and again at the next
half. Now that waits until a third of all records are garbage, or nine tenths of the segment.
We did not measure this alone.

### What failed

- The first tidier fell far behind at 250,000 a second on busy cores, until a Find of nothing took 1 ms.
  A checkpoint held the writers' lock for the whole of its paced run, and the tidier needs that lock
  to start and to end. Checkpoints now take it only to commit (f48f9ad).
- That change at first let the tidier look between a snapshot's claim and its commit, when nothing shows
  its slot to be in use, and it threw the snapshot away. The model test and the fuzzer's seeds failed at once.
- A few of the log's syncs took over 32 ms, and we blamed the deletion of merged tables. But deleting
  640 MiB at once held a loop of syncs for at most 11 ms, and deleting it slowly for 14. So deletions
  are not paced, and the cause is not known. Other work shared that disk.
- Touching a buffer's entries ahead of their use helped a checkpoint to gather them, and did
  nothing for a new key's search of the buffers, which is still over 1% of a node. A filter over the whole
  tape would end that, but a rare reader would wait tens of milliseconds for it to catch up. It was not built.

## Towards the floor

In a node at 200,000 writes a second the store took over 6 µs of each write, for its three replicas, and more with age. We worked out the least that it could take, and then took away
what the profile showed above that, with no change to any format. **It now takes 3.8 µs in its second minute. That is three times the floor, and no function has a tenth of it.**

### The floor

For one replica of a standard write, which is an entry of 200 bytes, at [this machine's prices](roofline.md). The instructions are estimates.

| | What must be done | ns |
|---|---|--:|
| Apply | copy four lines to memory that is not in the cache | 20 |
| Checkpoint | fetch them again with the misses overlapped; decode, sort twice and pack, in about 500 instructions | 130 |
| Write | checksum 200 bytes, and give them to the kernel's cache and the disk at 0.45 ns each | 110 |
| Merge | read, compare and write 45 bytes of a record once or twice, and 45 of a head two or three times | 140 |
| **For three replicas** | | **1,200** |

### What we changed

These are µs a write for three nodes, from `perf` during `bench/trial 200000`, one run a column. Runs differ by a tenth, and merges by more, as a window holds few of them.
The rest of the node changed too, and the gain in reads is mostly that owners now know a new key without searching the tape.

| | At 1a447ef, 10 s old | 86d0023, a minute old | a5b9f6f, a minute old |
|---|--:|--:|--:|
| Apply | 1.05 | 0.35 | 0.24 |
| Checkpoints | 2.81 | 2.21 | 1.36 |
| Writing tables | 0.64 | 0.61 | 0.64 |
| Merges | 0.45, as few had begun | 1.82 | 1.36 |
| Reads | 1.16 | 0.44 | 0.23 |
| **In all** | **6.1** | **5.4** | **3.8** |

- **A tape has 16 tracks.** Lanes shared one lock and one end, whose cache lines went from core to core at each entry. Entries were also dealt to their shards inside Apply, and now are only for a reader or the checkpoint.
- **A write is decoded once**, and not three times. A hot shard's still are, after its first 2,048, as their decoded form would double its memory.
- **The sort counts**, a byte at a time, from the first byte in which the names differ. Comparison sorts spent their time on branches that the processor guessed wrong.
- **Merges play a tournament** for the same reason. An item's order is one number of 48 bytes, and a match is six subtractions and no branch.
- **Only what lasts is compressed.** A merge of under 256 MiB will soon be merged again, so it is not, unless it makes the oldest heads. A table of texts that shrinks by under a sixteenth spares the next 31 the attempt.
  The price is 5% more bytes written, by the benchmark below, and blocks of 16 KiB for those who read such texts.
- **A retry looks back.** Most are for a write of the last second. Find built two indexes of the shard's tape for each, and now first reads its last 32 KiB.
- **A view has its filters side by side**, and asks for all their words at once. A new key had waited for memory three times in each segment.
- **Texts of over 1 MiB are not merged** until there are 1,024 segments. It only keeps the files few, and took a fifth of a node that was being refilled.
- **Rests are fewer.** Work ran for 300 µs and rested for 1 ms, and each rest cost a wake and a cold cache. It is now 1 ms and 3.2, and being behind halves the rest.
- **The tidier keeps each segment's share of garbage**, until a shard leaves. It had looked at 64 samples of every segment after every commit, which would have taken tens of milliseconds with a terabyte of texts. We computed that, and did not measure it.

To time the stages alone:

    go test ./internal/storage/store -run '^$' -bench Stages -benchtime 28x

| ns a write on one replica, the median of three pairs [side by side](gains.md#how-they-were-measured) | Apply | Checkpoints | Merges | In all | Bytes written |
|---|--:|--:|--:|--:|--:|
| Before (af04138) | 219 | 1,798 | 731 | 2,748 | 189 |
| After (3d7962a) | 83 | 994 | 600 | 1,679 | 198 |

### Over minutes

One run at 340,000 writes a second for 330 s, on an idle machine (about 5d5b6f2, `--window 40s`), left 45 GB on the disk. A write cost 30.7 µs, and every answer was right.

| From second | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 | 300 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Cores | 10.4 | 10.4 | 10.1 | 10.4 | 10.3 | 10.9 | 10.5 | 10.5 | 10.3 | 10.6 | 9.8 |
| The median second's p99, ms | 92 | 59 | 50 | 47 | 44 | 53 | 42 | 41 | 42 | 51 | 43 |
| The worst second's | 1,004 | 399 | 101 | 70 | 124 | 150 | 99 | 95 | 194 | 159 | 87 |

So the node's cost is level, but that rate did not pass: its p99 was 299 ms. The first minute was the worst, for the load generator too. We guess that the machine, which was new, had yet to touch its memory.
In the last 25 s the store took 7.5 µs: merges 2.6, checkpoints 2.1, writing 1.8, reads 0.7 and Apply 0.3. Merges do grow with the data, as a head passes through one more for each eightfold growth.

Ten minutes at 50,000 a second, on five cores of a noisy virtual machine (796bdc6), took from 0.7 to 1.2 cores a node by the minute, with no trend. A node's memory went from 1,014 to 1,165 MiB.

### What failed, and what is left

- **Prefetching did not hide the fetch of a shard's entries**, even a whole shard ahead: the time moved into the prefetch instruction. That waits for the translation of the address, and a virtual machine whose host uses small pages
  gains little reach from huge ones. What helped was to write the shards track by track, so that 4 MiB are in use at a time and not 64: from 0.30 µs to 0.05.
  We thought for a while that we had done so. But shards are written in the order of their slots, and a node's first checkpoint had handed those out by shard. A store that is older than this change keeps that order.
- **Fetching each pack ahead in a merge** (bc58b11) changed nothing in seven pairs of runs, and is gone.
- **Blocks of 32 KiB** for a checkpoint's tables halved Pebble's hand-overs between goroutines. The test of salvage then failed, rightly: a bad block cost 95 shards of 200. They stay at 16.
- **Writing past the kernel's cache** costs 0.17 ns a byte against 0.45, or 0.17 µs a write less, and 0.3 by the profile. Merges and reads of recent histories would then go to the disk, so we did not.
  On a virtual machine that has never touched its memory the cache costs more, 1.2 µs a write, until it is full. Allocating files ahead, and writes or syncs of up to 1 and 2 MiB, gained nothing. Writes of 64 KiB cost half as much again as those of 256.
- **Pebble's writer copies each byte four times**, and hands each block to a goroutine. Writing its format ourselves would save about 0.4 µs a write, and tie us to its insides.
- **We blamed the store's bursts for the tail, wrongly.** In 42 s at 200,000 a second no round took over 8 ms, and 10 syncs of 40,000 over 16. The spikes, every 9 s, were the load generator's own collections.
