# Large records, and keys that are not in memory

Two shapes of load were ten times slower than the rest. Each write logged its record's whole head, so `add 1` to a record of 25 KB cost 200 to 370 µs of CPU where a small one cost 20 to 35.
And one client's writes to uncached keys of one shard read their heads one at a time. A write to a large record now logs a *patch* of the fields that it changed, and the store adds
patches up only when it must. The large record costs 1.0 to 1.5 times the small one, and up to 1.9 on a crowded machine. A write that waits for its predecessor now has its head read meanwhile, which took that load from 1,900 to 41,000 writes a second.

## Logging what changed

| Option | |
|---|---|
| Log the operations | Every replica must read the head and evaluate. [That was built once](effects-or-commands.md), and lost. |
| Store each field under a key of its own | A read of a record gathers 128 keys, and the standard load's heads, which are 50 bytes, pay for it. |
| Log a patch, and have each checkpoint apply it to the head on disk | A read and a write of 25 KB for each such record in each checkpoint, on each replica. |
| **Log a patch, and keep it as a patch** | The store already adds up what its segments know of a record. A patch is one more thing to add. |

Only the last was built. A patch has the encoding of a head, with one byte more, and holds new values. So followers still decide nothing, and two patches add up without their head.
Merges of segments and snapshots already summed a record's heads from new to old, and needed one line. A read of a head goes on to older segments until it meets a whole one.

That read is the price, so a head of under 256 bytes is still logged whole, and the standard load logs what it did. The owner has one way of working at any size: the evaluator yields a patch,
which is applied in place. It no longer decodes the fields that a write does not name.

What is left of the cost is on the owner: it [copies the head once for each entry](owners-data.md), and skims the names of its fields. That copy counts toward [the bound on pending bytes](limits.md).

**A wrong guess.** We first left patched records out of a new owner's warm-up, as too rare to matter. The store's model test objected, and it was right: a record of 300 bytes is not rare.

## One read at a time

A client's pipelined writes to a shard each name the one before. The first waited for its head, so the second was held for its predecessor, and asked for its own head only when released.
Each read took a round. Now a write that is held has its head read at once. A lane's reads also go to the disk eight to a job, where all went in one.

## Figures

    go test ./test -run '^$' -bench Add -benchtime 200000x
    go test ./test -run '^$' -bench Uncached -benchtime 30000x

Three nodes and one client with 256 writes in flight, on one 8-core virtual machine; `-program` ran the older build, 2676bd0. Three runs each, in turn. The third of the new was slower throughout.

| µs of the nodes' CPU for `add 1` | Before | After |
|---|--:|--:|
| One small record | 23, 18, 19 | 19, 20, 26 |
| One of 25 KB | 256, 195, 299 | 25, 26, 35 |
| 2,000 small records | 32, 36, 36 | 39, 38, 52 |
| 2,000 of 25 KB | 365, 280, 284 | 46, 58, 54 |

| Writes a second | Before | After |
|---|--:|--:|
| Uncached keys of one shard | 1,869, 1,738, 1,880 | 41,211, 40,681, 32,805 |

On an idle machine at c3c5cb9, one run gave 22 and 27 µs for one record, 34 and 49 for 2,000, and 35,486 writes a second to uncached keys. So a large record costs 1.2 to 1.4 times a small one.
On a crowded machine, with 300,000 adds, the 2,000 cost 1.6 to 1.9 times as much: copying 25 KB of cold memory suffers most from rivals.

In the tables, the rates after are those of cached keys: 256 writes for each round trip. The store's files were in the kernel's cache, so a slow disk was not measured.

An outside review's bursts of 80,000 adds to large records, with the followers paused most of the time, had applied 1,300 to 6,900 in their 12 s. Now all apply.

## Checks

The store's model test writes patches, among crashes, merges, erasures and snapshots. Every other seed of the simulator from 10¹⁸ on patches every head. Three planted bugs lose a patch between segments,
keep one beyond an erasure, and hide one from reads.
