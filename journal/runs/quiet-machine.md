# The new store, the long log and regions on a quiet machine

These ran on a fresh virtual machine of 32 cores, with three nodes on 12 of them. **All but the first are single short runs.** None gave a wrong answer.

## A young store

`waybill bench --rate 280000 --duration 45s`, three runs each, in turn. The host withheld processors in all runs of the first build and in one of the second, so the waits don't compare.

| Build | CPU a write, µs | p99, ms |
|---|---|---|
| 9c04124c, on Pebble and with no long log | 32.4, 30.1, 30.4 | 883, 5,349, 813 |
| a8707379 | 31.4, 31.1, 30.3 | 178, 57, 52 |

## An old store

Each node had a slow disk, `--memory 640MiB --machine-memory 750MiB` and `--retained-log 256MiB`, for 30 s. Its files were only 2 to 6 times its memory.

| Parcels | Offered | Applied | p99 | Reads, CPU for a write | Build |
|---|--:|--:|--:|---|---|
| 30 million, bare | 80,000 | 79,900 | 36 ms | 0.54, 93 µs | b721e6a4 |
| The same | 150,000 | **91,900** | none | 0.59, 94 µs | 9274d578 |
| 4 million in ten passes, with three reads a write | 50,000 | **17,500** | none | 4.0, 388 µs | e62c5524 |

The last two are from before [the slow disk was mended](../idle-cores.md). In the last, one node had given its shards away.

Later, at 17e64c95, `RATE=110000 DURATION=30 bench/aged` ran on 19.6 million parcels with events, which were 19 times the memory. It carried that rate at a p99 of 143 ms, with 0.77 reads and 92 µs for a write.

One node on four cores and 1,700 MiB, with 12 million bare parcels, carried 50,000 a second at a p99 of 29 ms and 49 µs, though with only 0.08 reads a write (570e75eb).
Its restart took **10.7 s**, until plain `/readyz` said yes. A fill of 120 million took all of its run's 460 s.

Two more runs gave no figure. In a fill of 8 million a node fell behind after ten seconds, and was still taking copies three minutes later. The other ran out of time on a crowded host.

PostgreSQL had one trial, on 30 million parcels at 10,000 a second. A write waited 3 s, so the trial gave up. Its settings for this load have not been tuned, so that is no comparison yet.

## Catching up

`RATE=50000 FILL=60 AWAY=15 bench/catch-up`: the node had missed 189 MB. It was sent under 278 MB and no snapshot in 3.1 s, which is **4.8 times the load**. The worst second from then on had a p99 of 57 ms.

## Three regions

12, 20 and 25 ms apart, with owners in the first two. With 150 hub servers, `bench` had a p99 of 40 ms at 30,000 a second, 46 at 60,000 and 49 at 120,000.

`drill --scenario regions --rate 60000 --shards 2000` had a clean audit, on 643564b2:

| | Measured | Target |
|---|--:|--:|
| The median, over what each of six routes needs | 4.1 to **6.1** ms | 5 |
| p99 from the far region | 46 ms | 50 |
| The same at a loss of 0.1% | 64 ms | 150 |
| The median of stale reads | 1.1 ms | 5 |
| A region is cut off: the longest wait | 1.06 s | 2 |
| p99 after that | 50 ms | 100 |
| It returns: the longest wait | **3.55 s** | 0.5 |

That wait fell over 15 s after the return, [in a scanner's backlog](region-returns.md).

## Each way in

`bench/ways`, with nodes on eight cores and events of 100 bytes, from 30 ms away:

| | Go | Java | Python | TypeScript | Target |
|---|--:|--:|--:|--:|--:|
| One client, writes a second | 28,400 | 10,600 | 7,800 | 9,800 | 10,000 or 5,000 |
| p99 at 250 a second, ms | 34 | 64 | 68 | **92** | 75 |
| An outbox's puts a second | 6,800 | 2,240 | **1,880** | **1,680** | 2,000 |
| Its backlog, a second | 6,000 | 2,470 | 2,510 | 2,200 | 2,000 |
| 2,000 queued scans from 150 ms away, s | 3.7 | 4.1 | 4.2 | 4.1 | 5 |
| A van's 200 parcels, ms | 37 | 44 | 52 | 48 | one round trip |
