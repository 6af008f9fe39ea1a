# Follow-ups

Collecting $40 must change a parcel and a driver, on different shards, exactly once. We could add transactions, let clients write twice, or have
the write carry the second change and the shards deliver it. We chose the last, and keep its queue in ordinary records that no client can name.
The store learnt one thing, that a write may lack a completion record. Snapshots, moves and backups learnt nothing.
At half the best rate a follow-up costs about 19 µs of CPU, where a write costs 38, and it lands within 49 to 88 ms at p99.

The rules are in [`followup/doc.go`](../internal/engine/followup/doc.go), and the promises in [the guide](../docs/clients/follow-ups.md).

## Where the queue lives

Only the last of these was built. The others lost on paper.

| | |
|---|---|
| New lists in the store | A new part in checkpoints, merges, snapshots, salvage and backups, and in the store's model. |
| In the shard's summary | It is in every replica's memory, and written whole at each checkpoint. A target may be away for hours. |
| A history for each pair of shards | 2,000 shards make four million pairs, so nearly every follow-up meets a cold record. To free the space takes an erasure, after which the store rewrites tables. |
| **One head for each follow-up, in slots that are used again** | A busy shard needs only as many slots as it has follow-ups on their way. A checkpoint keeps the last value of each, so most never reach a table. |

An acknowledged follow-up is not removed. The next one takes its slot, and that costs nothing. Every 5 s the owner blanks the slots that none has taken.

## Less protocol than planned

The first design numbered follow-ups for each pair of shards, named each one's predecessor, and added the shard's generation. Three things made most of that needless.

- **A delivery is always the start of the queue**, and a pair has one on its way at a time. Then even a past owner's delivery has no gap before it, and the
  target holds nothing back. The price is that a follow-up may wait for one more round trip.
- **A source has one series of numbers** for all targets. So a write reads nothing about its target.
- **A number is a shard time**, or one more than the last. A restored or recovered shard already waits until its time has passed a fence,
  so its numbers rise with no generation in them. The number also tells the target how far to advance its own time for a backup's sake, and the operator how late the queue is.

A delivery is a call like a client's. So it is forwarded, parked during a failover, kept within its link's room and admitted by code that was there.
Where a client would be told to try another node, because only the link to the owner is cut, a delivery goes through the node that said so (`route/relay.go`).

## Forced recovery

We went too far. The target's mark was the last number that it had done, and the source kept nothing by pair. A forced recovery loses the end of one log, and keeps
whatever the survivor had not committed. That broke three things, of which we knew two.

- A kept follow-up whose number was below the mark was skipped in silence.
- Nobody could list what was lost, at either end.
- A kept follow-up whose number was above the mark could apply **twice**: its write may have been sent again, and applied in the lost entries under a lower number.

The model had left out uncommitted entries and retried writes, and said so. No seed had both follow-ups and a recovery. We had a sentence in the guide where we needed a test.

| Option | |
|---|---|
| Hold all that the survivor had not applied, for the operator | A survivor that merely lagged would put good follow-ups in doubt. It lists nothing that was lost. |
| Counts, summed over all targets by a tool | Costs nothing at run time. But it needs four million marks read at one moment, and cannot tell two recovered shards apart. |
| Number each pair's follow-ups when they are queued | Exact, and puts a cold read before nearly every write with a follow-up. |
| **The mark is a hash chain, and the source logs a receipt when it gives up a slot** | Exact. The receipt is a blind write, in an entry that is there anyway. |

A delivery names the mark that it follows, and the target does only what follows its own. So no loss at either end can pass unnoticed. The mark has the last follow-up's term,
and one owner made one log. So if the survivor only lagged, nothing is in doubt. A follow-up is in doubt only if the target has gone on in another term, which the source has lost.

The model corrected us twice. Our first rules had the source list every gap. It found a late copy that applied what had been listed as missing, and a second recovery that lost the list
but not the mark. Having **the shard that lost something** list it, in the entry that mends its mark, ended both, and a fence on copies that we had added for the first. The simulator then
found a delivery of the dead generation arriving ten seconds after the recovery, so targets refuse those.

Two limits remain. What a lost follow-up held is gone, so a gap is a count and a span of time. And the model does not cover a target that is recovered from a replica which has held
an uncommitted delivery since before its source's own recovery.

## How we know

**The model** has one source and one target, and visits every state. Owners fail at any step, zombies go on, writes are sent again, messages are lost and repeated, and clocks leap.
There is a restore, or up to two recoveries from replicas that fell behind at any step. Six mixes of those faults make 5.7 million states with three writes, and none breaks a promise. With any one of
fourteen mistakes put in, it finds a broken one.

    go test ./internal/engine/followup -v -writes 3

**The simulator** checks each entry of each shard. It catches [over 30 planted bugs](../internal/verify/sim/planted_followups_test.go), each within 500 seeds.
One more, which took a follow-up for its write's completion record, needs a retry to wait for the very entry that holds it. A unit test has that. It found these real faults:

| What a seed showed | The cause | The fix |
|---|---|---|
| A backlog shut out all clients for 10 s | Admission serves the oldest first, and we had ranked a delivery by the age of its follow-ups. | It takes its turn as a read does. |
| A backlog drained at one follow-up in 125 ms | A delivery had a fixed size, which that seed had shrunk. So a backlog took round trips in proportion to its length. | A delivery takes at least a 32nd of what waits. |
| A new client could not write for 10 s | Not follow-ups: an operator's reads overloaded a shard. A read borrows its rank from the oldest call that waits, which was a read. So ranks fell ever further behind, and no write was old enough. | A borrowed rank moves on as the read waits. |
| A shard never went back to its preferred owner | A follower held messages for a sync that had ended, and had no room for the one that told it to take over. | It lets them go first. |

After the work on speed had rewritten much of the owner, we ran 100,000 fresh seeds (56d8b23). None broke a promise. In them 3.5 million follow-ups applied,
and 204,000 were done only after their writes' ids had expired, as when a target is away for longer than the window.

    go test ./internal/verify/sim -run 'TestSeeds$' -timeout 0 -first 5000000010604000000 -seeds 50000

| Seeds | The first begins with | Besides the usual faults |
|--:|---|---|
| 50,000 | 50 | Shrunken limits or the real store, in some |
| 5,000 | 80 | Feeds, with follow-ups in some |
| 15,000 | 81 | An upgrade from the last format |
| 10,000 | 91 | A backup amid milder faults, and a restore |
| 20,000 | 92 | A forced recovery, or in one of eight a restore. They listed 12,116 lost follow-ups, and 1,573 in doubt |

Another 38,250 seeds of those five families, just before the release (e67ac26), had **two failures**. They were no fault of follow-ups, but [a bug in Raft's fast path](bugs.md#a-lone-voter-committed-what-its-disk-did-not-hold)
that was an hour old. With that mended, 20,000 seeds with a restore or a recovery passed, those two among them.

**Drills** of an hour in all, with 415 faults of 36 kinds, read back 541,000 follow-ups by their ids. None was lost, doubled or out of order.

    waybill drill --follow-ups --duration 15m --rate 1000 --seed 201    # and 202 to 204

We made two more sets of four after the work on speed, both with seeds 601 to 604. Neither had a wrong answer, but the first failed.

| | Minutes | Faults | Follow-ups read back | |
|---|--:|--:|--:|---|
| 56d8b23 | 55 | 299 | 500,000 | **All four broke the promise of a bounded wait**, with waits of 22 to 49 s. Other work had put up to 400 runnable threads on the machine's 32 cores, and three drills had their worst wait in that minute. One stopped early, as the drill took a removed node's own exit for a death. |
| 26eb7e9 | 60 | 421 | 542,000 | All passed, on the same machine with less other work. |

## What it costs

These are three runs each on an idle virtual machine (1da99e8), with the nodes on 12 cores. 200,000 writes a second is about half their best rate.

    bench/trial 200000 15s --follow-ups
    bench/trial 200000 8s --mix 0,0,100 --follow-ups

| Load | µs a write, without | With | The writes' p99 in ms, without | With | Follow-ups landed, p99 |
|---|--:|--:|--:|--:|--:|
| standard | 38.8, 36.3, 38.5 | 41.7, 38.9, 41.6 | 26, 19, 23 | 38, 25, 33 | 88, 49, 76 |
| only cash | 36.7, 35.8, 36.7 | 63.6, 55.8, 58.1 | 21, 19, 21 | overloaded | overloaded |

"Landed" runs from when the write was due until a polling reader has its event. In the standard load 15% of writes have a follow-up, so one costs 19, 17 and 21 µs.
It needs no client's packet and no completion record, but it is logged on two shards, with a mark and a receipt.

With a follow-up on every write the nodes were full, and carried 172,000, 199,000 and 187,000 a second. That is about half their best rate.
A write gets cheaper as its packets fill, and a follow-up hardly does, so **for capacity, count each as one more write**.

The first version, on five cores of a noisy machine, added 23 to 36 µs to a write of 43 to 65.

A load without follow-ups pays a few comparisons, and no allocation. [Side by side with their parents](gains.md#how-they-were-measured), in five pairs of runs each, the commit that brought follow-ups (8945bdd)
changed the engine's CPU a write by −0.4% (−2.3 to +0.3), and that for feeds (de09412) by +0.5% (+0.1 to +1.1). Whole clusters at 50,000 a second took 57, 57 and 56 µs a write before the first, and 50, 48 and 53 after. We take all that for noise.
