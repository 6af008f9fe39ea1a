# The long run's tail

At 280,000 writes a second the nodes used 72% of their cores, and the p99 was already over 50 ms. We suspected the processors: checkpoints, merges and collections that overlap, on replicas in step.
**The cause was the disk.** Three nodes share one, and two kinds of background work held up the log's syncs on all three at once: the long log's writes, and the deleting of merged tables.

## How it was found

A build with probes noted what ran in each 20 ms, in every node and in the generator. Each slow write, of over 50 ms, was then charged to the first of the causes below that was present around the time when it was due.
These are single runs on a quiet machine of 32 cores:

    waybill bench --rate 300000 --duration 45s --server-cpus 0-11 --load-cpus 12-31

| Share of the slow writes | At 597a1cb8 | With the long log spread out |
|---|--:|--:|
| The generator collects | 0% | 7% |
| Two nodes' syncs take over 15 ms | 41% | 53% |
| A node collects | 11% | 13% |
| A checkpoint begins, inside a round | 2% | 0% |
| Memory is moved to huge pages | 42% | 8% |
| One node's sync takes over 15 ms | 0% | 9% |
| Anything else, such as checkpoints and merges that only run | 4% | 10% |
| **Slow writes, of all** | 26% | 0.5% |
| **p99** | 437 ms | 45 ms |
| The longest sync | 170 ms | 24 ms |
| CPU a write | 31.9 µs | 30.1 µs |

The first column was also the machine's first run, and a fresh virtual machine is slow to supply memory. That is its row of huge pages, so **the table overstates the gain**. Earlier runs of that build had a p99 of 52 to 57 ms at 280,000.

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

## Wrong guesses

- **Go's scheduler.** Four spare processors for each node, so that no round waits for a background goroutine, gave a p99 of 50 ms against 45.
- **Replicas in step.** They still are. A checkpoint now fills nine tenths of the time, so there is no step to be out of. Its start holds a round for 2 ms, and writes near one are slow no oftener than others. We built no offset.
- **The generator.** Its one collection took 40 ms. It now has room for a minute's garbage, which is 650 bytes a write.
