# Clients resend on evidence

A client whose answer is late cannot tell a lost request from one that waits in a queue. The library used to guess, by
[time-outs that it learnt](client-retries.md), and each wrong guess added work when there was least room for it. We could have tuned the guesses, or let the client
ask. Now it asks: a pong lists the requests that the node still has. On a link that loses 5% each way, p99 fell from
312 ms to 85, and no write on a clean link needed more than 2 attempts in a failover, where some had needed 5.

## What was wrong

The old library had a time-out for each request, and a rule for each way in which that had misfired: patience that grew from node to node, a hold while
the node said that it was busy, another while pings were late too, and a walk over all calls to forgive them after an outage.
A late request went through another node, so lateness made forwards, and for a scanner a handshake. Every answer earned a whole retry.
All of it lived in one type with 103 methods and real timers, so the simulator could only run a model of it.

## How a client can learn of a loss

| Option | Why not |
|---|---|
| Trust TCP, and resend only on a broken connection | A proxy or a full buffer can drop a frame, and the standard load does. That write would wait for ever. |
| Number the frames, and report gaps | It misses the last frame, which for a scanner is the only one. It needs pings as well. |
| The pong counts the open requests | That shows a loss, but not which. A hub server would resend all. |
| **The pong lists their tags** | A list for each stream on the node: a lock and an append for each request. |

These were weighed by argument. The stream is ordered, so the last is exact: what was sent before the ping, has no answer and is not listed, is lost.

## The budget

gRPC's rule, a tenth of a token for each answer, is made for clients that give up. Ours never do. After an outage a hub server has 256 refused
writes and an empty budget, and at a quarter of a token an answer it would take 12 s over them. The old library refilled the budget at the first
answer, which is a burst on no evidence. Now a resend that works earns two, and any other answer a quarter. So resends double with each round trip while
they work, and are a quarter of the answers while they fail.

## The numbers

On the tests' fake cluster, in virtual time (`go test ./client -v -run 'Pause$|CostsLittle'`):

| | Time-outs | Evidence |
|---|--:|--:|
| A bad link: p95 and p99 | 111 and 312 ms | 45 and 85 ms |
| The owner is cut off: the longest wait | 1.58 s | 1.21 s |

The second row is partly the fake's: its node now says `NO_OWNER` after 1.2 s, as a real one does, and not after 4.

On one 8-core virtual machine, with the same nodes and only the library changed. **One run each.** The longest wait, and the most attempts of any write on a clean link:

| `waybill drill --scenario` | Time-outs | Evidence |
|---|--:|--:|
| `failover --rate 20000 --clients 3000 --shards 256`: kill | 61 ms, 2 | 82 ms, 2 |
| pause | 1.08 s, 5 | 1.12 s, 2 |
| cut | 0.82 s, 4 | 0.80 s, 2 |
| stalled disk | 1.02 s, 4 | 1.03 s, 1 |
| `zone --nodes 6 --rate 10000 --clients 1500 --shards 256`: cut | 0.84 s, 4 | 0.79 s, 2 |
| `outage --secure --rate 14000 --clients 4500 --shards 256 --window 1m`: 15 s down | 27.6 s, 11 (broke the promise) | 20.3 s, 8 |

The mean was higher after a cut, at 1.3 to 1.4 attempts against 1.2 to 1.3. A hub server no longer shuns a node that has refused one shard, so each other shard is
refused once, at once. After the last short outage it was 4.3 against 2.4, as nodes that were starting refused. We took that for one rule fewer.

In the simulator's sweep, the longest wait of any write on a *bad* link, in the runs with room:

    go test ./internal/verify/sim -run 'TestSweep$' -v -sweep 714 -only '^(cut|pause|zone cut|zone death|stalled disk|silent death|crash) at (30|45)%.*thin nodes, [^,]*$'

| | Runs | Median | Worst | Over the limit |
|---|--:|--:|--:|--:|
| A crash (0.25 s) | 11 | 0.13 s | 0.32 s | 1 |
| A silent fault or a lost zone (1.5 s) | 58 | 0.93 s | 1.41 s | 0 |

`-seed N` prints a run's figure. No limit can hold for every such write: each loss costs 40 ms or more, and three in a row happen once in a thousand.

## What the simulator corrected

**A new link was taken for clean.** Its first loss then cost 200 ms, and after a crash bad links waited up to 0.49 s. Now a link must prove itself by 100 answers.
That doubled the pings in a failover, and made no wait on a clean link longer. [It was taken back](less-in-flight.md): in an overload those pings cost a sixth of the capacity.

**Dials that overlap made a storm.** A second dial after 0.25 s is meant for a paused node. When all clients reconnect, every handshake is that slow.
In 20 runs with too little room, the handshakes were:

| A dial that the machine has accepted gets | Handshakes |
|---|--:|
| 0.25 s | 13,100 (21 runs) |
| 0.25 s, but the second one 4 s | 10,400 |
| **1 s, and the second 4 s** | 7,600 |

A client's very first connection keeps the 0.25 s.

**The old timer had hidden a bug in the nodes.** A node that was cut off refused calls at once, unless it did not watch the shard's owner. Those it forwarded, recalled and
forwarded again, so they never became overdue, and waited 3.5 s. The old library left after 1.4 s whatever the node said, so nobody had noticed.
That is the price of this design: a node must say when it cannot help. As a last resort, a client leaves one that has answered nothing for 7 s.

## The shape

[`client/session`](../client/session/doc.go) is the whole client but its sockets, and has no goroutine, clock or global state. A waiting call is in exactly one list or heap,
so no event walks them all. A caller's time-out had, which in an outage took 46% of a hub server's CPU. A write and its time-out now cost 0.6 µs with 16 calls open, and 1.0 µs with 4,096
(`go test ./client/session -bench GivingUp`).

The library is no shorter: 3,300 lines against 3,000, with two new features. Its tuning constants went from 42 to 33, and the rules from 15 rows and a budget to
[seven](../clients/conformance/rules/retries.md#the-rules), with details. Turns for handshakes moved to the load generator, the only program with thousands of clients.
