# Fewer, fuller client packets

Clients' sockets take a third or more of a node's CPU, because most packets carry one request. We tried three ways to fill them: one connection for each hub server,
holding a reply for the others of its packet, and simply waiting longer. **Only the last won**, and modestly. With a wait of 15 ms in place of 4.5, a cluster at its limit handles
17 to 38% fewer packets, and its p99 is no worse, or better by up to a third. A write got 2 to 12% cheaper, and not the 40% that a load of few clients had suggested.

## Why there is no large gain

A packet in and a packet out cost a node about 11 µs, nearly all in the kernel. If a connection carries λ requests a second and waits T for company, a packet holds 1 + λT.
At 250,000 writes a second a hub server sends each node 90 a second, so 4.5 ms gives 1.4, and 15 ms gives 2.3. Scanners have no company at any wait.
Only latency buys fuller packets, or fewer connections do.

## How it was measured

The machines' speed drifted by more than the effects. So a build with switches changed its setting every 3 s, in random order, inside one run of the standard load on 12 cores, and we dropped
the first second of each spell. Each figure is the median of six seconds. That build is not kept: to repeat a column, set `maxDelay`, or the two shares in `server/gather.go`, and run

    waybill bench --rate 260000 --server-cpus 0-11 --load-cpus 12-31

p99 in ms, µs of CPU a write, and TCP segments a write. The columns give the waits for requests and for replies:

| Writes a second | None | Up to 4.5 + 1.5 ms, as before | 9 + 3 | 9 + 6, by packet | **15 + 3** |
|--:|--:|--:|--:|--:|--:|
| 220,000 | 50, 46.2, 2.65 | 55, 46.1, 2.36 | 63, 45.0, 1.86 | 40, 42.8, 1.83 | 39, 40.4, 1.46 |
| 240,000 | 163, 42.7, 2.26 | 123, 42.1, 2.03 | 124, 43.3, 1.71 | 106, 40.9, 1.78 | 102, 39.9, 1.55 |
| 260,000 | 138, 43.2, 2.32 | 91, 41.0, 2.03 | 89, 41.4, 1.71 | 102, 41.5, 1.71 | 91, 40.3, 1.51 |
| 280,000 | 223, 38.8, 2.17 | 181, 38.8, 1.75 | 152, 37.4, 1.61 | 157, 39.2, 1.57 | 174, 37.6, 1.42 |
| 300,000 | 164, 37.1, 2.15 | 156, 37.6, 1.72 | 141, 37.0, 1.54 | 169, 37.8, 1.58 | 102, 36.8, 1.42 |

The host was disturbed during the second and fourth rows. A run at 200,000 lost five of its 32 cores to the host and is left out: there 15 + 3 was the worst, at 946 ms against 146.
Two columns with the same waits differed by up to 90 ms, so trust the segments, and the direction.

CPU a write hardly moves, because a node near its limit always uses nearly all that it has. What it saves on packets it spends on shorter rounds. In separate runs at 380,000, far past the limit,
a write cost 35.9 µs with the old wait and 31 with 9 ms.

Whole runs of the old and new builds on 4 disturbed cores agreed, weakly: in four pairs the new had the lower p99 in three, and the lower CPU in three.

With room, waiting is a plain loss: on 4 cores at 80,000 a second, 15 + 3 took the median from 10 ms to 20. So the wait still begins only when the processors are
[three quarters busy](batching-delay.md). Only its top went from 6 ms to 18.

## One connection for a hub server

Sending everything to one node fills packets three times as fast, and has two thirds of the requests forwarded. It is in commit 1cd396a; the runs forced it on. One run of each:

| Writes a second, and the wait | To owners: µs, p99 | One connection: µs, p99 | Segments a second |
|---|--:|--:|--:|
| 200,000, 5 ms | 50.3, 59 ms | 47.9, 45 ms | 482,000 and 312,000 |
| 300,000, 9 ms | 36.0, 162 ms | 37.1, 228 ms | 475,000 and 309,000 |
| 380,000, 9 ms | 31.0, 410 ms | 36.4, 3,529 ms | 463,000 and 223,000 |

It wins a little with room, where nothing is asked for, and loses at the limit. Packets fill by themselves as the rate rises, and a forward does not get cheaper: it is encoded and decoded
twice more, and visits a shard on a second node. By a profile that is 5 µs or more. Even at 2 µs it would only tie. On a fleet, a forward is mostly a packet of its own too.

## Two more that lost

Neither is kept, or was committed.

**Replies by packet.** A reply waited only for those whose requests had come with its own, and for twice as long. We expected one packet out for each one in. The segments were the same within 4%.

**Writing from the caller.** The library starts a goroutine to write each packet. Writing from the caller's own saved the load between −4 and 6% of its CPU, and would need a socket that never blocks, under TLS too.

## What is left

Each write still costs 1.4 segments or more, of which perhaps a third are bare acknowledgements. [Reading with `MSG_PEEK`](client-protocol.md) did not remove those at a profit, until [it was tried again](port.md#the-kernel).
What thousands of connections cost is the gap between the rows `waybill` and `waybill-gateways` of `bench/compare`.
