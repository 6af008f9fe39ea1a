# Steady replicas: Raft's ordinary case, without the library

With 2,000 Raft groups, etcd's Raft library cost about 37 µs for each entry, a quarter of all CPU. We could merge groups, write a Raft of our own, or handle only the ordinary case
ourselves and fall back to the library for the rest. We built the last: a **fast path** for one leader, fixed members and appends in order. A write went from 64 to 52 µs.
This page calls a replica on the fast path *steady*, and falling back *waking*.
Since then it has been [tested against the library](differential-test.md), and [prefetching has come back and lingering has gone](by-the-packet.md).

## The problem

A shard sees about 100 writes a second, so most entries hold one write. The Raft library
cost about 37 µs an entry over three replicas: an allocation for each field of each message, and
long chains of pointers in 2,000 groups that fit no cache. We hid that by letting an entry
linger 22 ms for more writes. Raft was still a quarter of the CPU, the lingering took nearly
half of the 50 ms that a write may wait, and the garbage set the tail.

Yet almost every one of those entries met the same few lines of Raft: one leader, the same
members, and an append that follows the last.

## The options

| Option | Verdict |
|---|---|
| One Raft group for all shards that share their three nodes | Not built. It would batch best on three nodes, but little on a fleet, where a node's shards have many sets of peers. Moving one shard would mean splitting a log, which is a new protocol. |
| A Raft of our own | Not built. Elections, joint configurations and repair of logs are where Raft's bugs live, and none of them needs to be quick. |
| Append behind the library's back, and keep it alive | Impossible: it remembers where its unstable entries begin, and panics. |
| Our own code for the ordinary case; on anything else, step down and hold an election | Safe by construction, but one slow follower would change the owner of every shard. |
| **Our own code for the ordinary case; on anything else, rebuild the library in the same term** | Built, in c6a4837. |

## How it works

On a tick, a replica that has nothing unusual in hand drops its `RawNode` and becomes
**steady**. It sends and takes the same messages as before, so each replica of a shard decides
alone. A steady follower appends what follows its last entry. A steady owner appends, counts
acknowledgements and sends heartbeats. Neither ever votes, changes its term, truncates its
log or changes its members. A dead follower is left out, so a shard is steady again soon after a failure.

Anything else **wakes** the library, which starts from the log as after a restart. A leader's
is then shown the election that the replica really won. Three things differ from a restart:

1. **The library takes the whole log to be on disk,** and counts its own copy toward a majority. Peers'
   messages are therefore held until the sync in progress ends. Without that, the simulator
   finds replicas with different entries within a hundred seeds.
2. **Its numbers for confirming reads would start again** in the same term, so a late answer could
   confirm a new read. Reads are now confirmed by our own numbers, steady or not.
3. **It silently drops a change of members** until it has applied the log that it woke with.

Six planted bugs cover the new code. At first one was not caught by any seed: a read confirmed by
an old answer. It has a story of its own now. A seventh, a follower that ignores the term, was not
caught either, and we dropped it: a message from the same leader in another term that still
follows the last entry is too rare for the seeds.

## The numbers

At 150,000 writes a second, on 12 cores of a Xeon with other work beside them. Single runs of 16 to 20 s.

| | Linger | µs a write | p50 ms | p99 ms |
|---|--:|--:|--:|--:|
| The library (a1ee5a6) | 22 ms | 64.3 | 28.0 | 46.2 |
| Steady | by `pace`, up to 22 ms | 51.8 | 21.7 | 53.6 |

The second run's generator was itself 5.6 ms late at p99. With 12 ms of [gathering](client-protocol.md) added:

| Steady | µs a write | p50 ms | p99 ms |
|---|--:|--:|--:|
| No lingering, 1 ms rounds | 57.6 | 14.8 | 26.1 |
| No lingering, 3 ms rounds | 51.2 | 16.8 | 28.3 |
| 15 ms, 1.5 ms rounds | 48.2 | 22.5 | 33.6 |

We expected to delete lingering, and were wrong: an entry still costs about 10 µs, nearly all of
it waiting for memory. On an EPYC at 160,000 a second, 8 ms of it with 2 ms rounds cost the same CPU as
5 ms rounds alone (57 and 56 µs), at a p99 of 49 ms against 59. So it stays. At 180,000 a second, 12 ms of it with 4 ms of gathering
gave a p99 of 39 ms, and 8 with 10 gave 54, for the same 53 µs: we took the first.

## What it cost

About 500 lines that must be right, a wait for one sync on waking, and an empty entry each
time a leader wakes. `waybill_raft_wakes_total` counts the wakings.

It brought one bug, which the simulator found: a woken replica whose log was then cut short waited for
ever to apply entries that were gone ([bugs.md](bugs.md)). It also shifted the timing of an
old story enough to show an old fault. An owner kept handing its shard to a preferred node that had no
majority in reach, and each try stopped the shard for 300 ms. A follower now says in each answer to a heartbeat
whether it would accept.

## What did not pay

With the library gone, the lanes' profile is flat, and its top lines are all first touches of a
shard's memory. On the EPYC, in runs of 12 s on a host that was busy with other tenants:

| Tried | The lanes' CPU in 7 s, one node | |
|---|---|---|
| Prefetching each round's replicas, owners and entries, in five passes | 7.2 s against 7.7 and 7.9 | 3% of the whole, for assembly and a look inside Go's maps. Built in 569de31, removed in 31cb5f9. |
| Two goroutines a round | 7.7 s | No gain. |
| One goroutine a round, so that no shard moves between cores (110,000 a second) | 5.8 s against 6.8 | It would cap a node at one core of lanes. |
