# Retry storms

## The problem

The owner of a hot shard dies under 5,000 clients. If all are refused, all retry, and the new owner starts under
several copies of every write. If nodes pass a request to whoever they think the owner is, ex-owners can bounce it
between them. The targets: at most 2 attempts a write, and one forward a request.

## The design

- **One forward.** A forwarded call is served, parked or sent back with a hint. Only a hint of a later term replaces
  another. The simulator checks every packet for a second forward, and `TestForwardedCallIsNeverForwardedAgain` tries each way to one.
- **Parking.** While a shard has no owner, its calls wait, in order, for up to 4 s. One search runs for them all.
  A client sees a pause, and no reason to retry.
- **Merging.** Identical parked copies of a write go to the owner as one, and share its answer.

The client's half is in [client-retries.md](client-retries.md).

## The options

    go test ./internal/verify/sim -run Options/storms -v -timeout 0 -options     # at 48c95dc

For 2 s from the owner's death, a follower gets 1,000 new writes a second, five times over. A *polite* client resends
after 1.4 s of silence, and after a refusal backs off from 20 ms, doubling. A *crude* one resends every 50 ms. In the *slow*
failover the owner is killed and the other follower's disk stalls for 2 s.

Attempts a write, and the longest wait in simulated ms:

| Failover | Client | **Parking** | Refusing at once |
|---|---|--:|--:|
| Killed | polite | 1.00, 26 | 1.01, 58 |
| Silent | polite | 1.00, 948 | 1.94, 986 |
| Slow | polite | 1.31, 2,026 | 7.21, 3,415 |
| Killed | crude | 1.00, 26 | 1.01, 60 |
| Silent | crude | 5.09, 948 | 5.47, 958 |
| Slow | crude | 20.98, 2,026 | 21.80, 2,059 |

Parking wins by as much as the shard is known to have no owner. In a silent death that is a short time, because for
most of the second the calls are on their way to the dead node. In a slow failover, refused clients try seven times, and
their backoff keeps them away for up to 1.4 s after the shard is back.

Nothing stops a crude client from sending. Merging decides what that costs the new owner, as each copy that
reaches it is a search of the store for the completion record:

| Searches a write | **With merging** | Without |
|---|--:|--:|
| Silent, crude | 0.08 | 4.09 |
| Slow, polite | 0.00 | 0.31 |
| Slow, crude | 0.18 | 15.11 |

The waits are the same either way here, because simulated nodes never run short of CPU. `waybill drill --scenario storm`
is the test on real processes. Copies are merged only while parked: those for an owner that still seems live are all forwarded.

## Crude clients and overload together

Under overload every client has all the writes open that it may: 250,000 in the standard load. Each is
resent every 50 ms, so the clients owe 5 million copies a second, however fast the cluster is. The target is 80%
of the best rate, and we had 61,000 writes a second, with a generator that ran 13 s late.

    waybill bench --rate 372000 --crude 1 --server-cpus 10-21 --load-cpus 22-31

Single runs of 10 to 15 s, on a busy machine. Raft and the store got cheaper between the rows too, except from the second to the third.

| | Applied a second | Attempts a write | A node's µs a copy, besides the kernel |
|---|--:|--:|--:|
| Before | 52,600 | 9.6 | about 3.4 |
| The generator mended (6206399) | 113,900 | 8.3 | about 2.7 |
| Copies answered in bulk (9f7dd28) | 118,300 | 7.5 | about 1.6 |
| f92ba60, `--window 1m` | 140,400 | 7.3 | |

**The generator had a bug.** At 4,096 unanswered attempts a client forgot them all, the library's own among them.
It then missed the answers, and went on resending writes that had ended. It also spent a timer and a goroutine
on each copy. It still fills its ten cores at about a million copies a second and runs as late as before, so **on 12
cores the figure is the generator's, and the target is not shown**. The nodes had two cores to spare.

**The nodes encoded each copy's answer afresh**, took a lock and several shared counters for it, and sent a packet for
each 4 KiB read. Now an answer is kept encoded, a turn reads on through the copies, and their answers leave
together (`internal/transport/server/echoes.go`). An answer is kept for as long as its copies keep coming, as they lie in the socket
as long as it did. A saturated node, whose batches are larger, spends about 0.4 µs on a copy, and nearly as much in the kernel.

To find the nodes' own limit we gave them 6 cores and the generator 16, at f92ba60. There 85,000 a second passes and 100,000 does not.

| `--rate 270000 --crude 1 --window 1m` | Applied a second | In the last five seconds | Attempts a write | The generator's p99 lateness |
|---|--:|--:|--:|--:|
| The standard clients | 76,400 | 69,000 | 24 | 15 s |
| Half as many, as for half the cores | 85,600 | 77,500 | 22 | 0.3 s |

That is about at the target, and still falling at the end, so we do not call it met. The library's own clients got
173,000 through the same six cores. With only 200 hub servers and 1,100 scanners, 12 cores applied 379,000 of 600,000
offered, at 2.7 attempts: the cost follows the writes that are open, and not the rate.

The target was met later: see [overload.md](overload.md).

**Why copies are merged in two places.** We meant to make them one, and found that neither can do the other's work.
The port knows a copy by its bytes, on one stream, before decoding, and keeps answers. The router knows it by its id, from any
connection, protocol or node, but only while the shard has no owner. In the router alone, each copy would
be decoded and pass the gate and a round, at ten times the cost. The port alone would miss HTTP clients, and those that
reconnect, as all do when their node dies. One table for the whole node would cost every calm write a hash and
a shared lock, and the simulator would not cover it. This was reasoned, not built.

## What went wrong

**A failover looked like a partial cut.** If others can reach the owner and we can't, waiting is useless, so after half
a second we send clients to another node. The router first counted that from the start of its search, which begins
when a forward is 200 ms overdue. In an ordinary silent failover the half second was long over when our lease lapsed,
so whenever the other follower's had not, all parked calls were refused with `NO_OWNER`. `TestZombieOwner` found it. The
wait now runs from when we found the owner down (`fa9f657`).

**Our first measurement flattered parking.** It gave refusing 2.46 attempts and 3 s in the silent case, with
refusals long after the new owner had started. Those were `OVERLOADED`: we had left the simulator's checkpoints at 4 KiB.
