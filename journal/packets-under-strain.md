# Clients' packets under strain, and strong reads

Thousands of clients cost a write about 9 of its 25 µs, and 5 of those are the kernel sending replies. We looked for a cheaper packet again, and found none.
But **the packets stopped being full just when a node fell behind**, so an overload fed itself. That is mended at both ends. Strong reads met the same fault, and a limit in admission.
Lone requests over HTTP and gRPC got no cheaper.

## Where the time is

Three nodes on 12 cores of a quiet machine, at 597a1cb8, in one run of 11 s each. The figures are µs a write, from `perf` with the kernel.

| | 400,000 a second | 340,000, with TLS and tokens | Eight gateways |
|---|--:|--:|--:|
| `sendto` | 5.1 | 5.8 | 0.3 |
| `recvfrom` | 1.1 | 1.5 | 0.7 |
| Inside `crypto/tls` | | 2.5 | |
| The rest of the pollers, with epoll | 3.2 | 3.4 | 2.3 |
| The whole write | 24.7 | 29.8 | 21.7 |

A send costs about 12 µs, of which half is the receiver's TCP, as this is loopback. No function of our own in the port takes over 0.15 µs.

Two other runs never recovered from falling behind, though the first was at a rate that the nodes could carry. 340,000 a second then cost 35 µs a write.
200,000 writes with three reads each cost 67 µs, and only 153,000 were served. Clients sent 348,000 packets a second there, where full waits would have made about 190,000.

## The faults

**A client took any stall for a closed loop.** It sent at once whenever it had as many calls open as it lately had, since an application that waits for its answers will send no more.
But late answers bring every application to that number, and then to the end of its window. Now one that *passes* its peak while an answer is overdue goes on gathering.
So does one with many calls open whose answers take 75 ms longer than they could: a wait adds little to that.

Our first version held up a closed loop as it started, and its test failed half the time. One run in a hundred still failed after that was mended, through an older gap:
if the call that reached the peak had to wait behind another, nothing sent those that had gathered.

**A node let a reply wait 4.5 ms, however far apart its answers came.** In a queue, the calls of one packet are answered many rounds apart. The wait now grows with the time that calls have lately taken.

**Shards that take turns** spread one packet's answers over a lap of 9 ms, even without a queue. A reply now waits that much longer, but only for those that came with it.

**A read counted as 24 KiB**, the largest record, for as long as it awaited its confirmation. So a node with the default memory had at most 4,400 in progress, which at 200,000 a second is 22 ms of them.
The owner has the record from the read's arrival, and now counts that. We found this by reading, and did not measure it apart.

**A gateway sent more than a connection may have open**, and sent each refusal again. The library now keeps the excess. This was not measured apart either.

## What each change gained

These ran on a crowded machine, so only counts are given. The cluster had two cores, and as many fewer clients and shards. Each is one run, unless it has two figures.

| Change | Load | Before | After |
|---|---|--:|--:|
| The first two together | overloaded, three reads a write | 32,000 and 31,000 sends a second | 20,000 and 21,000 |
| The client's part alone | answers stop (`TestGatheringGoesOnWhileAnswersAreLate`) | 94 packets for 100 requests | under 20 |
| The same | one node of three paused for an eighth of the time | 6% more requests' packets than with no pause | 2% more |
| A reply waits out the lap, for any company | the standard load, with the longest delay | 24,800 sends a second | 18,800 |
| Only for those that came with it | the same | 18,800 | 20,600, and a median 3 ms lower |
| Scanners gather too, and a packet takes 32 requests in place of 8 | three reads a write | 47,100 packets a second | 42,100 |

A forwarded read's record is now passed on as bytes. Decoding and encoding it had been about 1% of the nodes' time, with three reads a write.
Confirming reads was under 2%, so we left that as it is.

## All together

These are single runs on the quiet machine. They include the same hour's work on the engine and the store, and a build guided by a profile.

    waybill bench --rate 200000 --reads 3 --duration 40s --server-cpus 0-11 --load-cpus 12-31

| | At 597a1cb8 | Now |
|---|---|---|
| 200,000 writes and 600,000 strong reads | 153,000 served, 67 µs a write, p99 6.6 s | all served for 40 s, 49 µs, p50 31 ms, p99 125 |
| 400,000 writes, for about 12 s | 24.7 µs, p99 206 ms | 23.8 µs, p99 112 |
| 340,000 with TLS | 29.8 µs, p99 199 ms | 27.9 µs, p99 53 |

**Neither aim is met**: 17 µs a write, and a p99 of 50 ms with reads. There the first 32 seconds had a p99 of 43 to 87 ms each, and the last eight 89 to 178, for a cause that we did not find.
In steady running the port got no cheaper. At 400,000 a second it went from 9.4 µs to 10.2, as the lap now takes a third of the delay.

We also changed the split of the delay each second, under the load with reads. Laps of 0, 5 and 9 ms within 27 used the same CPU, within 1%. Delays of 14 to 18 ms used 1 to 3% more.
The same trial at 380,000 writes a second fell seconds behind with a quarter of the processors idle, so something else held it up.

## What lost, or was not built

**Holding replies until a deadline**, with a shorter wait in the client, lets a stall use up the wait and not add to it. [It had tied](port.md#who-should-wait) on a calm cluster.
In a model with a stall each second, it was 0.6 µs cheaper at the same p99, with a median 6 ms worse. It lowered p99, by 8 to 13 ms, only where that was over 55 ms anyway.
In an overload it made 17 to 28% more segments. It would also need clients to say that they are no closed loop.

**A hub server's three streams in one connection**, relayed as bytes by one node, would save about 2 µs of packets on three nodes, by arithmetic. But the relay must wait for the other nodes' replies, and adds two hops.
The same 10 ms spent on gathering save half of that, with no new protocol. It may pay on large clusters, where a hub server has almost no company on any connection.

**Lone gRPC calls.** `net/http` sends an answer's headers, message and trailers as three packets. Corking the socket until the ready goroutines had run halved the packets.
We also took out Connect's flush and each call's two deadlines, to see the most that they could give. The three builds ran side by side, as the three nodes of one cluster, under `bench/http -writers 255`:

| µs a write | As it is | Corked | And no flush or deadlines |
|---|--:|--:|--:|
| gRPC, two runs | 252, 279 | 253, 293 | 255, 300 |
| HTTP, which none of it touches | 121 | 126 | 124 |
| The stream, the same | 52 | 58 | 57 |

None is kept, though [the corking](runs/corked-grpc.patch) is saved. A lone write costs 55 µs even on the stream, so the aims of 75 µs for HTTP and 120 for gRPC need servers without a goroutine for each request.
gRPC's own library might come near the second. But it answers a message that is too large with a status, and reads it where [our bounds on memory](grpc.md) can't count it. We did not try it.

In batches of 256, HTTP cost 1.0 times what the stream did, and gRPC 0.9 to 1.1 times, in two runs.

## What is left

At 500,000 writes a second, scanners and hub servers need about 185,000 packets each way. At 15 µs a pair, that is 5.5 µs a write, and only a longer wait or [another transport](port.md#the-kernel) lowers it.
A further millisecond of a client's wait saves 0.2 µs.
