# When the library resends, and what it does with writes that nobody waits for

A client can't tell a lost request, which it should resend soon, from one that is waiting out a failover, which it should leave alone. We built an eager time-out, a patient one, and one that is patient until it has seen a loss.
We chose the third: it took 1.3 attempts a write in a failover, where the eager one took 4.3, and had a p99 of 0.3 s on a bad link, where the patient one had 2.9.

Time-outs have since been replaced: clients now [resend on evidence](resending-on-evidence.md).

The library has to meet two demands that pull apart. On a bad link, one request in ten or its answer
is lost, and should be resent soon. In a failover, 5,000 clients wait at once for requests that are
*not* lost, only parked, and should not resend at all. From the client the two look the same: the node
answers pings, and says nothing about the request.

## The time-out

Three rules were built, side by side, in commit `7ec3c56`:

- **Eager**: TCP's rule. The smoothed time to an answer plus four deviations, at least 0.1 s, doubling.
- **Patient**: never less than 1.4 s, which outlasts a failover.
- **Learning**: patient until a loss has been seen, and then eager until 100 answers in a row come
  without one. A loss is seen when a resend is answered and the attempt before it is not. A parked
  request does not look like that, because the first copy is answered first.

They ran against the tests' fake cluster, on virtual time, so the figures show the rules and not a
machine. In the storm, each of 5,000 clients writes once just after the owner fails, and the new owner
starts 1.2 s later (0.1 s after a kill). The bad link loses 5% each way.

    go test ./client -v -run 'Pause$|CostsLittle' -args -clients 5000    # at 7ec3c56, add -rule eager or -rule patient

| | Eager | Patient | Learning |
|---|--:|--:|--:|
| Owner killed: attempts a write | 1.02 | 1.00 | 1.00 |
| Owner paused: attempts, scanners | 4.34 | 1.33 | 1.34 |
| Owner paused: attempts, hub servers | 5.00 | 2.00 | 2.00 |
| Owner cut off from its peers only: longest wait | 1.68 s | 1.58 s | 1.58 s |
| Bad link: p95 | 112 ms | 1,505 ms | 111 ms |
| Bad link: p99 | 309 ms | 2,931 ms | 312 ms |

Learning takes the better side of each row, and is what ships. It has two costs. The first loss on a
link takes 1.5 s to mend. And a client on a bad link is eager in a failover too, so its stranded writes
take four or five attempts. A hub server's 2.00 is the least possible: one attempt to the silent owner,
and one to another node.

**A wrong guess.** I first counted a loss only if both attempts used the same connection. A test showed
that a quiet scanner then never learns: its first time-out also moves it to another node, since that
node has served it nothing. Counting every such move as a loss would make all clients eager after a slow
failover. So a move counts only if the resend was answered promptly, and is forgotten after 20 answers.

## Leaving a node

- **Silence.** Three unanswered pings, 0.2 s apart. Pings are counted rather than time, so that a client
  that was itself paused does not blame the node. The watch ends only when something is heard. Had it
  ended when the last caller gave up, callers with short deadlines would never find a dead node.
- **A node that answers pings but is cut off from its peers** says `NO_OWNER` only after 4 s, and the limit
  is 2 s. So a request that times out at a node that has served nothing meanwhile goes to another.
- **Dials overlap** after 0.25 s, because a paused node's kernel accepts connections. A scanner keeps
  its old connection until the new one is open, unless the old one is silent.

**A bug.** A 64 KiB write on a 100 kbit/s link never got through. It takes 5 s to send, and the pings
are stuck behind it. I had foreseen that, and doubled the pings' interval with each silent connection.
But the request's own time-out came first, took the node for cut off, and began again elsewhere. Now a
link on which nothing at all is heard is left to the pings.

An idle client learns that its node is silent only when it next writes, or at its next request for the
map. So for up to a minute after a silent failure, some first writes take 0.8 s. Pinging idle
connections would hide that, at the price of 60,000 devices that never rest.

## On real nodes

Three nodes and 64 shards on loopback, on a machine busy with other work, one run each. 5,000 clients
send 10,000 writes a second to one shard, and its owner gets a signal halfway through:

    waybill dev --nodes 3 --shards 64
    waybill bench --addr ... --duration 10s --seed 1 --rate 0 --scanners 0 --hubs 0 --hot-rate 10000 --bad-links 0 [--hot-direct]
    kill -KILL (or -STOP) the owner that /v1/route?key=1/hot/0 names

| Clients | Signal | Longest wait | Attempts a write, over the whole run |
|---|---|--:|--:|
| Scanners | KILL | 57 ms | 1.001 |
| Hub servers | KILL | 113 ms | 1.005 |
| Scanners | STOP | 1,140 ms | 1.034 |
| Hub servers | STOP | 1,069 ms | 1.106 |

## A write whose caller has given up

Its outcome is unknown, and the next write to its shard must do something about it. These were weighed
by argument, and only the last was built:

| Option | Trouble |
|---|---|
| Forget it | The next write shuts it out, by accident, if it was lost. |
| Keep naming it in `after`, and do not resend it | If it was lost, the next write waits for a whole window. |
| Cancel it | That decides for a caller who may have saved it to retry. |
| Go on retrying it | It holds a place in flight, so one dead shard could stop all others, and a deadline would shed no load. |
| **Keep it, and resend it only ahead of a later write** | It needs a bound. |

The bound is `MaxInFlight + MaxQueued`. Past it the oldest is forgotten, and a retry of that one may hear
`SUPERSEDED`, which is true. For the same reason a cancel, which skips `after`, waits in the client for
earlier writes that callers still wait for.

`after` is worked out afresh for each attempt, from the list of the shard's unresolved writes. That one
rule covers predecessors that were invalid, expired or answered out of order. A successor is re-pointed,
and not freed by cancelling its invalid predecessor, because the cancel could be refused for the same reason.

## Time

A sample of cluster time ages from the moment its *request* was sent. Counted from the response, one that
lay in the socket through an hour's sleep would look fresh, and the next write would be born expired.

A write that is in flight through a long sleep gets `EXPIRED`. `Write` then looks the outcome up, since
that is all that its caller could do. `Retry` does not, so that an old retry is rejected in plain sight.

## Restarts

Each `Dial` takes a new identity. Saved state would keep the order across a restart, but needs a synced
write on the device before each first send, and is wrong once a device is restored from a backup. The
price of a new identity is that writes open at a crash stay unknown, unless the caller saved them.

## Cost

A client is one lock and one timer, and a connection has one goroutine, which reads. A second one exists
only while there are frames to write, and takes all that are ready. A write's state is one allocation.

    go test ./client -run XXX -bench WriteAsync

gave 3.0 µs a write with 256 in flight, on four cores, with the node's client port in the same process.
With 6,000 clients at 60,000 writes a second, few frames share a packet: in one run on a busy machine, the whole load generator then took
42 µs a write, a third of it in system calls (`BenchmarkGenerator` in `internal/verify/load`).

## Do the tests bite?

Sixteen rules were broken by hand, one at a time. The tests caught thirteen. The other three (ignoring a
late refusal, the bound on unsent bytes, and patience with a slow link) got tests, and the last of those
found the bug above.
