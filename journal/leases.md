# Leases

## The problem

A dead owner must be replaced within 2 s, or within 0.5 s if its process is known to be gone. A node holds 2,000
replicas, and should cost next to nothing when idle. Raft's own way would be ten heartbeats a second for every
shard: 40,000 messages a second, and as many replies, on three nodes with nothing to do.

## The design

- **Heartbeats go between pairs of nodes**, every 100 ms, at the head of whatever packet is due. CockroachDB came to
  the same with its store liveness.
- **Contact lasts for 1 s from when we sent the heartbeat that was echoed.** So a one-way cut ends it on both sides,
  and what waited in a sleeper's socket proves nothing. A node whose sync takes 0.9 s says that it is unfit, [if others could do better](slow-disks.md).
- **No answer rests on a lease.** The term is the fence, and a majority confirms each read. So the length is only
  a question of time lost, and we could choose it by measuring.
- **Followers are never ticked in Raft.** The starting design kept Raft's timers as the fallback. But they are slow,
  and draw on global randomness, so no seed would replay. A follower counts silent ticks itself: it gives up on
  its leader after 7 (3.5 s), and stands whatever the leases say after 9. Some fallback there must be: groups that
  slept through a failure have kept TiKV down for over ten minutes.
- The starting design also said that a node that disagrees on the time owns no shard. That was not built. A node that
  disagrees with most of its peers takes their time.

## The options

    go test ./internal/verify/sim -run Options/leases -v -timeout 0 -options     # at 48c95dc

Three nodes and one shard, in simulated time, with up to 1 ms for a packet and 4 ms for a sync. These are the protocol's
timers and no machine's speed: at 2,000 shards and 20,000 writes a second, `waybill drill --scenario failover` saw longest
waits of 0.45 s after a kill and 1.1 to 1.4 s after silent faults.

The wait of a write that reaches a follower as the owner dies, in ms, as median / longest of 500:

| | Owner killed | Owner silent |
|---|--:|--:|
| Lease of 0.5 s | 18 / 24 | 430 / 516 |
| **Lease of 1 s** | 18 / 24 | 931 / 1,008 |
| Lease of 2 s | 18 / 24 | 1,920 / 2,746 |
| No leases, only the fallback | 2,281 / 3,370 | 2,281 / 3,371 |
| 1 s, early pre-vote dropped | 18 / 24 | 988 / 1,157 |

How often in 100 runs a live owner was deposed. Loss lasts for a minute, and a busy shard has five writes a second:

| | Paused 0.4 s | 0.7 s | 0.9 s | 1.5 s | Busy, 10% lost | 30% | Quiet, 2% lost | 10% | 30% |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Lease of 0.5 s | 57 | 100 | 100 | 100 | 0 | 67 | 1 | 24 | 100 |
| **Lease of 1 s** | 0 | 0 | 60 | 100 | 0 | 25 | 1 | 15 | 89 |
| Lease of 2 s | 0 | 0 | 0 | 66 | 0 | 26 | 1 | 15 | 87 |
| No leases, only the fallback | 0 | 0 | 0 | 66 | 0 | 26 | 1 | 15 | 87 |
| 1 s, quiet shards at full speed | 0 | 0 | 59 | 100 | 0 | 36 | 0 | 1 | 62 |
| 1 s, fallback after 10 ticks | 0 | 0 | 60 | 100 | 0 | 21 | 0 | 1 | 48 |

**One second** is the longest of these that meets the target. Half a second would be quicker, but a pause of 0.4 s
would then often move all of a node's shards, and on a loaded machine those elections add to the load.

**The early pre-vote.** Two followers' leases on a dead owner lapse up to a heartbeat apart. The first asks for the
other's vote while that one still believes in the owner, and Raft ignores the question. We keep it, and answer when
our own lease lapses. That saves 60 ms at the median and 150 ms at worst, for a dozen lines.

## What the idle cluster costs

`bench/idle`, for 3 nodes and 2,000 shards, on a busy machine:

| | Share of one core |
|---|--:|
| At first | about 31% |
| Quiet shards send heartbeats half as often, and only shards with timers are polled | 18.5% |
| A node at rest wakes only every 100 ms | 14.2% |

## A wrong guess

We expected the lease's length to decide how much loss an owner survives. From 1 s up it makes no difference: it is
the fallback that deposes. A quiet shard sends a heartbeat every 2 s and a follower gives up after 3.5 s, so one
lost heartbeat to each follower is enough. That is the hidden price of the cheaper idling above.

Waiting 10 ticks mends it at no cost in CPU, but slows the failovers that only the fallback catches:
`TestLeaderWithoutLeaseLetsGo` then missed its 6 s. Neither cure was plainly better, so for a while this stood.

A third cure came with [another bug](bugs.md#the-stalled-disk-again). After 2.5 s of silence, and again after 3, a follower asks its leader
whether it still leads. Yes is a heartbeat, and no frees it at once. It costs nothing while heartbeats arrive. With the same command at `6cd760b`:

| Deposed, in 100 runs | Busy, 30% lost | Quiet, 2% lost | 10% | 30% |
|---|--:|--:|--:|--:|
| Before | 25 | 1 | 15 | 89 |
| **The follower asks** | 27 | 0 | 0 | 19 |

Failovers take as long as before. A quiet shard now bears loss as well as a busy one.
