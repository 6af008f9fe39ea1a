# The waits on a write's way

On the fleet, with a round trip of 2 ms and a sync of 1 ms, the median write took 29 ms. We timed each stage, and **over half of the time in the nodes was spent waiting for the next round**.
A write waits for four rounds, and the pacer kept them 4 ms apart on any machine that spent most of its time in the kernel, even one that was half idle.
We tried letting syncs end a pause early, and waking the pollers after each round. Neither beat simply not pausing so long. So the pacer lost its second regime, and has one delay, which is zero
until the processors are three quarters busy. On 30 two-core machines the median fell from 21 to 15 ms. The p99 did not fall.

## How it was measured

30 virtual machines of two cores in three zones, 2,000 shards, 63,000 writes a second from 15,000 scanners and 225 hub servers, without TLS.
A build with a stopwatch at each stage, which was never committed, changed its pacing every 7 s under one unbroken load. Each setting came round two or three times.

    waybill bench --addr HOST:7400 --part I/5 --rate 63000 --scanners 15000 --hubs 225

Two load machines were not enough. Their own queues added 15 ms, and at times seconds. With five, some still fell behind now and then, so the clients' figures are from those whose generators were on time.

## Where the time went

Means over all nodes, in ms, at the old pace and the new.

| Stage | Rounds 4 ms apart | The new pacer |
|---|--:|--:|
| The request waits for a round | 2.3 | 1.0 |
| The entry waits for a round at the follower | 2.1 | 0.9 |
| The sync waits to begin, and runs | 1.5 | 1.5 |
| Its end waits for a round | 2.9 | 0.9 |
| The acknowledgement waits for a round at the owner | 2.1 | 0.9 |
| Four rounds' own work | 2.1 | 1.6 |
| The reply waits for its poller | 0.7 | 0.8 |
| The rest: the round trip to the follower, reads of the store, forwarding | 3.5 | 4.5 |
| **From reading a request to having its reply** | **17.2** | **12.1** |

The end of a sync was the worst placed. A round starts the sync, so it always ended early in the pause that followed.

## What was tried

| | In the nodes, ms | Machines busy | The clients' p50 | p99 |
|---|---|---|---|---|
| Rounds 4 ms apart, as before | 18.9, 17.2, 16.7 | 57 to 62% | 21.3, 21.3, 20.1 | 50, 40, 38 |
| Rounds 2 ms apart | 14.0, 12.3, 12.7 | 66 to 68% | 15.6, 15.4, 14.8 | 45, 35, 43 |
| **By the processors' use: 1 to 3 ms** | 14.8, 12.1, 11.8 | 71 to 73% | 16.6, 14.7, 14.2 | 69, 39, 46 |
| 1 ms, and a round wakes the pollers | 11.8, 11.2 | 73 to 74% | 13.2, 14.0 | 44, 43 |

The clients' figures are one load machine's, and each first figure is from a cold cluster. In an earlier run:

- **A sync's end starts a round at once**, with syncs still 4 ms apart. That took 11.1 ms in the nodes and 62% of the machines. Rounds 2 ms apart took 11.2 and 61%. It is the same thing with one more mode.
- **No pause at all** took 8.7 ms, and 76% of the machines, which leaves too little for a lost zone.

Waking the pollers saves 0.45 ms, or 3%, so we left it out. Starting to pause at 65 or 55% busy made nothing better.

An entry used to wait up to 6 ms for more writes too. That went once [entries had become cheap](by-the-packet.md). What is left of the delay is for clients' packets, and for the pause between rounds. [Its top has since risen](fuller-packets.md).

## What is left

The aim was a p50 of 15 ms and a p99 of 35. The p50 is 14 to 17, and the p99 36 to 45. The slow writes are spread over all machines, each of which has about one in a hundred over 35 ms.
It later proved to be [wake-ups and packets](small-machines.md). The price of the new pacer is 13 points more of each machine while there is room; it gives them back as room runs out.
