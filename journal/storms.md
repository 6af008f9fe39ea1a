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

    go test ./internal/sim -run Options/storms -v -timeout 0 -options     # at 48c95dc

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

## What went wrong

**A failover looked like a partial cut.** If others can reach the owner and we can't, waiting is useless, so after half
a second we send clients to another node. The router first counted that from the start of its search, which begins
when a forward is 200 ms overdue. In an ordinary silent failover the half second was long over when our lease lapsed,
so whenever the other follower's had not, all parked calls were refused with `NO_OWNER`. `TestZombieOwner` found it. The
wait now runs from when we found the owner down (`fa9f657`).

**Our first measurement flattered parking.** It gave refusing 2.46 attempts and 3 s in the silent case, with
refusals long after the new owner had started. Those were `OVERLOADED`: we had left the simulator's checkpoints at 4 KiB.
