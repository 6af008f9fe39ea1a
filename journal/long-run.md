# The long run's tail

At 280,000 writes a second the nodes used 72% of their cores, and the p99 was already over 50 ms. We suspected the processors: checkpoints, merges and collections that overlap, on replicas in step.
**The largest cause was the disk.** Three nodes share one, and background work held up the log's syncs on all three at once, most of all when merged tables were deleted.
At 300,000 a second those slow syncs are now gone. **But no run shows a p99 of 50 ms above that rate, or for ten minutes.**

## How it was found

A build with probes noted what ran in each 20 ms, in every node and in the generator. Each slow write, of over 50 ms, was then charged to the first of the causes below that was present around the time when it was due.
These are single runs on a quiet machine of 32 cores:

    waybill bench --rate 300000 --duration 45s --server-cpus 0-11 --load-cpus 12-31

| Share of the slow writes | At 597a1cb8 | With the long log spread out | With all below, at f64a1461 |
|---|--:|--:|--:|
| The generator collects | 3% | 7% | 0% |
| Two nodes' syncs take over 15 ms | **61%** | **53%** | **0%** |
| A node collects | 16% | 13% | 13% |
| A checkpoint begins, inside a round | 1% | 0% | 5% |
| Memory is moved to huge pages | 5% | 8% | 46% |
| Anything else | 15% | 19% | 37% |
| **Slow writes, of all** | 2.1% | 0.5% | 12% |
| **p99** | 59 ms | 45 ms | 88 ms |
| CPU a write | 30.0 µs | 30.1 µs | 33.0 µs |

The middle column is from another machine of the same kind. **The last is the worst**, and two things differed in it besides other changes to the engine and the port. It ran before the first, while its fresh machine took 40 ms over two huge pages, not 8.
As a machine's first run, 597a1cb8 had a p99 of 437 ms. And by the disk's counters the logs were being compressed, for about 2 µs a write. They no longer are while processors are short, but that build was not run.

## The long log went out in one burst

Each checkpoint first wrote its 63 MB of long log as fast as the disk would take it. The store's part then began late, and hurried too.
Now the two run side by side, and each rests while it is ahead of the writes that fill the next tape (`store/schedule.go`). They aim to end at four fifths of it.
So they can't fall behind by resting, and need no estimate of the load. The store commits once both have ended.

One goroutine for both would be simpler. But it would also wait out each of the long log's writes, and so cap the rate.

## Deleting a file stops the disk

The slow syncs that were left came every 12 s, on all nodes together. That is when a merge of twelve checkpoints ends, and deletes half a gigabyte.
The file system tells the disk of the freed blocks, and the disk does nothing else meanwhile. A script deleted twelve files of 40 MiB beside a loop of syncs, twice each way:

| | A sync's median, ms |
|---|--:|
| Whole files | 6.1, 5.7 |
| 2 MiB at a time | 0.3, 1.0 |

So a node now removes a large file's name, and then shortens it step by step (`node/deletes.go`). It does not if the disk has under 8 GiB free, or if the file has another name or reader.
That was ext4 with no journal. One with a journal may gather the steps up again, which we have not tried.

## A merge ended in a rush

The tidier counted the checkpoints that it was merging among those that waited. So each such merge began at a quarter of a core, and ended at nearly a whole one. It now goes a quarter faster than the writes come.
Its own gain was not measured.

## Smaller things

- **The long log's blocks can be compressed**, to 0.61 of their size, for 0.27 µs a write on each replica. A write otherwise puts 2,600 bytes on the three nodes' disk. It is done only while the disk is short and the processors are not.
- **Spare batches** were bounded for each lane. On a node of two cores they were 73% of the garbage. The bound is now the node's, and we did not measure again.

## Wrong guesses

- **Go's scheduler.** Four spare processors for each node, so that no round waits for a background goroutine, gave a p99 of 50 ms against 45.
- **Replicas in step.** They still are. A checkpoint now fills nine tenths of the time, so there is no step to be out of. Its start holds a round for 2 ms, and writes near one are slow no oftener than others. We built no offset.
- **The generator.** Its one collection took 40 ms. It now has room for a minute's garbage, which is 650 bytes a write.

## What is left

| At f64a1461 | p50, ms | p99 | CPU a write, µs | Cores busy |
|---|--:|--:|--:|--:|
| 370,000 a second for 60 s | 69 | 438 | 28.5 | 88% |
| The same for 45 s, with a batching delay of 15 ms at most, not 27 | 38 | 391 | 28.3 | 87% |
| 300,000 for 110 s, with `--small-disk` | 38 | none | 33.2 | 79% |

- **Syncs of 50 to 260 ms still come**, on all nodes, 35 to 50 s into each of those runs. That is after about 30 GB have been written, in all six runs that had them, whatever the build or the rate.
  So it may be the host's cache of the virtual disk that fills. The first merges of the bottom level fall at about the same time. [It was the disk](disk-bytes.md).
- **A late checkpoint swells the heap.** The live heap then passes 1 GB, of which tapes are 60%, and collections come several times as often.
- **The shorter delay cost no CPU**, and is worth a fair trial. That run had warmer memory.
- **The last run fell into overload, and failed its checks** 1,056 times. We saw only the first: a read showed a deadline in the second after the acknowledged one. The check allowed nothing for an odometer that is late, and [a test of such overloads](runs/storage-speed.md) found nothing else.
- **The disk does stay small.** One node took 120,000 a second for ten minutes with `--small-disk`, with no wrong answer. Its store stayed between 0.9 and 1.5 GB.
- **A node that falls behind in a fill** [for minutes](runs/quiet-machine.md) did not come again. Paused for 7 s, with 32 MiB of log, one took its 2,000 copies within 15 s.
