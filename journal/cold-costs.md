# Where a cold write's cost goes

Three nodes carried 80,000 to 92,000 [cold writes](runs/quiet-machine.md#an-old-store) a second, against a target of 150,000. That store had no events, and was twice the memory.
`bench/aged` now plays [the true load](../bench/aged-load.md). **The target is still missed.** [Later work](aged-tail.md) went on from here.

## The true load

This is one run on a virtual machine of 32 cores, whose host withheld some of their time. It had 18.7 million parcels, filled in one pass, and 700 MiB for each node.
The build was a1c536ff, with a generator that changed its rate every 25 s. Parcels expired at 9,000 a second throughout.

| Offered | Applied | The seconds' p99, ms | Busy cores, and the kernel's part | Reads a second on one disk, and their wait | Collections a second |
|---|--:|--:|---|---|--:|
| 100,000 | all | 74 to 163 | 9.1, 2.9 | 24,000, 2.0 ms | 4.4 |
| 30,000 with three reads each | all | 63 to 149 | 9.2, 3.2 | 34,000, 2.0 ms | 1.7 |
| 125,000 | about 65,000 | none | 11.1, 2.2 | 14,000, 2.2 ms | 16 |

**The limit was the collector.** About 300 MB was live, under a limit of 410. A backlog then takes the rest, and collecting took over half of the CPU, which kept the backlog up.
Later steps, at 150,000 and at 50,000 with three reads, began in that state and show nothing.

The run was stopped before its summary, and had counted wrong answers. Its fill had left nodes behind. A smaller run with a paused node had them too:
[deadlines that were seconds late](bugs/laggard-puts-off-deadlines.md). That is mended. We did not see the large run's messages.

## The slow disk

FUSE's library gave each request a goroutine. With one thread that receives and one that replies, `fio` got 79,000 reads of 8 KiB a second, against 43,000, on the same crowded cores.

Its server and its completions ran on its own cores. The node pays for waking the loop device's worker, and for waiting for one of its 128 places. By `perf`, those were 6% of a node's CPU.

## What each change gained

These are from one node on three cores, of a machine with twice as much work as cores. The shares are of single profiles of ten seconds.

| Change | Before | After |
|---|--:|--:|
| A huge page that Go has split is left alone for a minute | 3.9 to 5.5% of the CPU | 1.5% |
| The kernel is seldom asked about a table that it has not cached | 3.0% | 0.9%, but more reads where it has a part |
| Packs of heads have 2 KiB, not 4; this counts all opening of packs | 4.5% | 3.8% |
| The tapes' index of keys is used again | 3.2% | 2.2% |
| A cold history is looked for once in each tape, and copied once | 2.5% | 1.3% |
| An index is searched in eight parts at a time (`BenchmarkLocate`); that was 10% at 100 million keys | 5.0 µs | 2.7 µs |
| While most uncached keys are old, the round does not try the filters | 3.7% | under 0.5% |
| Small filters, which lie in the heap, are not also taken off its limit | | 22 MB more, in the run above |
| The cache of heads gives way below 1 GiB | | 42 MB more |

**The sum did not show in the one pair of whole runs that we made.** At 30,000 writes a second in 480 MiB, before and after both took 67 µs, with a p99 of 131 and 107 ms.
The later build lacked the change to the round's filters, made 0.76 reads a write for 0.62, and had other changes too. Its fill took 65 s for 94. Neither was short of heap.

## What failed

- **Prefetching the filters,** for the second time. Half of a running node's look-ups had it, and cost the same.
- **Asking the oldest filter first** whether a key is new. After a fill, keys are spread evenly over the segments. It stays, as it needs less code.

## What is left

Of 54 µs on one node: the rounds 12, the port 9, look-ups 9 (3 of that filters), the kernel's reads 8, merges 8. **All three replicas pay for merges**, a third of which is compression.
So at 150,000 a second, merges and the young store's 31 µs leave 25 for being cold. The heap still has 20 MB of buffers for reads, and 24 MB of deadlines full of pointers.

A fill goes as fast as a majority can, and may leave the third node behind. `bench` now waits for that one.

## Three sizes

One node with 2,560 MiB on a slow disk was filled with bare keys, by a small client that checked each later write's result. It was restarted with an empty cache, and then took 30,000 writes a second for 40 s, all to old keys.

| Keys | Serves after, with 2,000 cold writes | Store searched after | Filters and indexes, bytes a key | Bytes written a write: fill, cold | CPU, µs: fill, cold | Reads a write |
|--:|--:|--:|--:|--:|--:|--:|
| 30 million | 1.4 s | 22 s | 1.43 | 421, 567 | 7.9, 47 | 0, as the kernel had it all |
| 100 million | 2.0 s | 32 s | 1.36 | 403, 515 | 10.6, 54 | 0.50 |
| 300 million | 2.1 s | 101 s | 1.33 | 430, 447 | 12.0, 52 | 0.95 |

The 10.7 s of an earlier restart had included the search for damage.

With ten events a parcel, `BenchmarkAged` at segments of 2 MB wrote 574 bytes a write for 150,000 parcels, and 601 for 1.5 million. Growth comes in steps, one for each level, so [other sizes](old-store.md) gave 30%.
Its memory was 5.3 and 5.0 bytes a key, above our aim of 4. A node just after a fill had 2.6 to 3.9. We left that: fewer bits or wider packs both cost reads.

## Histories, refills and room

- **A cold history** of up to ten events, written in ten passes, took 3.6 ms at the median and 9.9 at the p99. One node of 300 MiB had 1.5 million parcels, and 500 such reads a second.
- **A refill** of about 1.3 GB took 11 and 16 s, with the start and the search for damage. That is about 100 MB/s, against 250. Three nodes, their slow disks and the load shared four or five cores.
- **Room.** One node took 35,000 writes a second for 290 s, while 615,000 of 1.6 million parcels expired and as many arrived. Its store grew from 1.55 to 2.3 GB, and stayed there for the last 80 s.
  So a store that is level holds up to half more than one just filled.
