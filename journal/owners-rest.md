# What is left of the owner's part

Routing, judging, evaluating and answering take about 4 µs of a write's 31, at 330,000 a second. The aim was to remove 1.5 of them. **We missed it:** three changes remove about 0.15 µs and a third of the garbage.
This page follows [What an owner touches for one write](owners-data.md).

## Where the time is

These are samples of three nodes on 12 cores at 330,000 a second (5c12b349), much of it in a backlog.

| | µs a write |
|---|--:|
| Prefetching for the calls, about 50 lines each | 0.9 |
| Evaluating, patching the head and noting the change | 0.9 |
| The rest of judging and logging: the id 0.3, a new key 0.2, the key's digest 0.1 | 1.0 |
| Answering | 0.4 |
| Forwarded calls, at both ends | 0.3 |
| Polling the slots that had forwarded a call | 0.3 |
| Admission's queue, which only a backlog has | 0.4 |
| Reads of the store | 0.2 |

Outside the prefetches no line of source has 0.05 µs. With warm caches, one scan took the owner 1.0 µs on the same crowded machine.

## What each change gains

*Pairs* are two builds of `BenchmarkRounds` that ran at once on one core, judged by their CPU time. They had 2,000 shards, [one turn](one-turn.md) in 12 ms, huge pages, the standard load's operations,
and a twelfth of the calls forwarded. The rounds took about 8 µs in all. A figure is the median of six pairs, with their range.

| Change | Where | Gain by itself |
|---|---|---|
| A router is polled only for a forwarded call that is late, or whose node is out of reach. One list for each lane watches the others. | `route/young.go` | 0.08 µs (0.02 to 0.13) in pairs |
| An entry confirms the reads that came just before it in its round. They used to send heartbeats beside it. | `owner/read.go` | 0.08 µs (−0.11 to 0.14) in pairs, which is within the noise. |
| A hot shard's batches keep their grown lists. A tape that follows a long one begins with whole blocks. A checkpoint's edit is made at its full size. | `owner/batch.go`, `store/tape.go`, `store/manifest.go` | The garbage of 2.6 million writes on three replicas fell from 311 to 209 MB, in one run each of that benchmark. |

The last row leaves out the tapes' lists, whose spares that benchmark's three stores take from each other. A busy node is collected when its garbage equals its live heap, so collections should be a third rarer. That was not timed on real nodes.

The second change has a price: such a read now waits for the entry's sync, as one that comes after the write always did. An entry that waits for room on a link takes no earlier reads.

## What lost

| Idea | Result |
|---|---|
| Prefetch for the next calls between one call and the next, so that the waits overlap with work ([the patch](runs/prefetch-between-calls.patch) applies to 5c12b349) | 2.9 µs for a call with and without it on real nodes, and 3% worse in the benchmark. Both ways ran in one process, picked at random for each round. The prefetches take as long when they are spread out. |
| Search a bucket of the cache without branches, and prefetch the room for an entry's next write ([the patch](runs/branchless-bucket.patch)) | 0.05 µs in pairs (−0.17 to 0.15) |
| During a collection, a timer of the kernel wakes a goroutine every 0.5 ms, so that idle processors stop marking and run Go's timers ([the patch](runs/nudged-collections.patch) applies to d2b477b6) | The longest gap between rounds in a collection was 6.9 ms against 7.2, and 3.8 without a collection. Two earlier runs had shown 4.4 against 7.1 and 8.9 against 13.1, but there the marking also took the load generator's cores. It was not tried at full size. |

These were only estimated, from the samples above:

- **Fewer lines in an owner and a batch.** The rare parts of the times and of a batch are five lines at each of two visits. With 2.4 writes in an entry, that is about 0.05 µs.
- **An evaluator that builds the new head and the change in one pass** would save about 0.15 µs, for a second way to patch a head.
- **The key's digest in the cache of heads** would save 0.07 µs, for a tenth more memory for each head.
- **A denser cache.** We had guessed that heads fall out of it during a run of five minutes. By a count, its ring lasts two minutes at 360,000 a second, and a parcel is written every 12 s.

## What stands in the way

A write touches about ten objects that lie in no cache of its core, and then runs a microsecond of code that has no hot spot. Only fewer calls, or fewer features on their path, would remove much of either.

The remaining garbage is spread over a dozen places in a checkpoint, of which the largest has 8%: the maps of live slots and tenancies, the summaries, filters, dictionaries and the long log's manifest.
