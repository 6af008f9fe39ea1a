# Failover: finding out, and electing

A dead owner must be replaced within 2 s, but Raft's own heartbeats for 2,000 shards would be 40,000 messages a second on an idle cluster. So heartbeats go between nodes, not shards, and give a *lease*.
We simulated leases of 0.5, 1 and 2 s, and none. We chose 1 s: it finds a silent owner in 0.93 s, where half a second let a pause of 0.4 s depose a live owner in 57 runs of 100.
The second part keeps two followers from campaigning at once, which cut the worst election among three replicas from 835 ms to 20.
The fixed times here have since become [multiples of what peers take](slow-is-not-dead.md).

## Leases

### The problem

A dead owner must be replaced within 2 s, or within 0.5 s if its process is known to be gone. A node holds 2,000
replicas, and should cost next to nothing when idle. Raft's own way would be ten heartbeats a second for every
shard: 40,000 messages a second, and as many replies, on three nodes with nothing to do.

### The design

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

### The options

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

### What the idle cluster costs

`bench/idle`, for 3 nodes and 2,000 shards, on a busy machine:

| | Share of one core |
|---|--:|
| At first | about 31% |
| Quiet shards send heartbeats half as often, and only shards with timers are polled | 18.5% |
| A node at rest wakes only every 100 ms | 14.2% |

### A wrong guess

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

## Elections

### The problem

A kill should cost 0.5 s at most. An independent audit saw one cost 1.05 s, when one survivor learnt of the death 0.25 s late.
[A first fix](bugs.md#late-news-of-a-death-split-the-vote) cured that very delay. The audit then tried others, from 0 to 700 ms,
and 48 of 1,160 timings were still slow, by up to 0.9 s.

### The cause

Followers stand in turn, 150 ms apart. But each counts from when it learnt of the death, so late news can make any two turns fall together.
Raft's pre-vote does not help then: each grants the other's, and each goes on to vote for itself. The window is wider than a packet's flight,
since a grant waits for the log's sync and a request does not.

We had taken the second that followed for a lease. It was the back-off, which standing had already doubled to 0.6 s, with up to 0.3 s of jitter.

A wider sweep showed a second cause, with no split. If the early survivor has the longer log, only it can win. Its pre-vote was
kept for 0.3 s and then forgotten, and when the late one stood, it refused and sat out its own back-off.

### The rules

They are in `shard/vote.go` and `shard/campaign.go`, and replace the first fix. None changes who may get a vote.

1. A replica that grants a pre-vote does not stand for 150 ms.
2. If it has stood already, one of the two withdraws: the one with the shorter log, or else the higher id.
3. If the vote splits all the same, the other one tries again after 150 ms.
4. A replica that is waiting for pre-votes stands again at once when one with a shorter log asks.
5. An early pre-vote is kept for a whole lease, which is as late as news can be.

The longest time from the late news to an owner, in ms of simulated time, over delays of 0 to 900 ms with 40 timings each.
The slow network has up to 10 ms for a packet and 30 ms for a sync, and the others 1 and 4 ms.

| | 3 replicas | One log short | Slow network | 5 replicas | One log short | Slow network |
|---|--:|--:|--:|--:|--:|--:|
| The first fix | 835 | 485 | 2,540 | 190 | 940 | 715 |
| Rules 1 to 4, waiting 150 ms for each place in the turn | 190 | 215 | 290 | 190 | 340 | 565 |
| That, without rule 1 | 195 | 215 | 425 | 195 | 340 | 305 |
| That, without rule 2 | 340 | 215 | 970 | 190 | 670 | 565 |
| That, without rule 3 | 190 | 215 | 290 | 190 | 340 | 620 |
| That, without rule 4 | 190 | 485 | 290 | 190 | 325 | 565 |
| Rules 1 to 4 | 190 | 215 | 290 | 185 | 340 | 300 |
| **All five** | 20 | 40 | 130 | 20 | 40 | 300 |

Without rule 1 the times look good only because rule 3 hides the splits: 430 of the first column's 1,480 runs had one.
The rows were edits of a line each, and the sweep that printed them was not kept. Its four quick columns are now a test, with a limit of 100 ms:

    go test ./internal/verify/sim -run 'NewsOfADeath|Rivals|SplitVote'

Two options were weighed and not built. The winner of a tie could refuse the loser's pre-vote, but one that cannot win itself
would then block the other for good. And a granted pre-vote could start the full back-off, as a vote does. That grows to 2 s,
so a replica that can send and not hear, and asks every 2 s, could keep the others from ever standing.

The jitter in retries [once kept two candidates apart](bugs.md#two-candidates-split-the-vote-for-ever). Rule 2 does that now, so no simulated run fails
without the jitter, and its planted bug gave way to one for each of rules 1 to 3. It stays for a rival that cannot win and asks in step.

### Why the news was late

We suspected the redial's back-off, or the catalog, which was down. But the two survivors' logs had their first refused dial 250 ms apart, to the
millisecond, and that is the gap between a dial's parallel attempts. So the first SYN had got no answer at all. Linux can drop one that meets a port just as it closes:
in a loop that dialled a closing listener, 20 of 74,832 closes left a dial hanging. A survivor dials at just that moment, as the dying process's other sockets have closed.
We have no capture of the audit's run, and 1,500 kills of an idle process never showed it, so this is an inference.

The second attempt now starts after 20 ms. A dial whose first SYN is dropped takes 21 ms, where it took 251:

    go test ./internal/transport/peer -run '^$' -bench DroppedSYN -benchtime 20x

## Where a crash's time goes

A kill had cost 0.10 to 0.22 s, and later 0.20 to 0.33. We suspected admission, and logged every round of the survivors at 80,000 writes a second. Nothing ever waited there.
From the news of the death, 666 shards had owners and no backlog in 45 ms. **The news itself took 180 ms.** Linux frees a dead process's memory before it closes its sockets:
170 ms for a GiB in small pages, and 5 ms in huge ones, on our virtual machines. In between, huge pages had become a choice. [They are the default again](memory.md#huge-pages-by-default).
A second process that shared the node's memory would let the sockets close first. We did not build that: it would double the memory that `ps` shows, and help only if it were spared.

In the simulator, the slowest shards had two elections. The survivor with the longer log won, and at once passed the shard to the other, whose turn it was.
It now serves first, and passes it on at a later tick. Only for the node that the placement prefers does it still stand back at once. That took two of the worst seeds from 0.38 and 0.32 s to 0.30 and under 0.25.

With syncs of 1 s, a crash still costs 9.7 s. The candidate's vote, the other's vote, the new leader's first entry and the write are four syncs in a row, and each just misses the sync that is under way.
Only the first two could overlap, and then a winner might lead a term twice.
