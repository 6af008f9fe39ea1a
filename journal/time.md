# Time that names, and time that destroys

In 1.1.0 one time did two jobs. It named ids, cuts and cursors, and it decided when a record or an outcome was destroyed. That time can be wrong, so
[each node kept doubts about it](wrong-clocks.md): a lead, a gap, a tie, a skip, a roll call. Each fix of a wrong answer added a doubt, and each doubt had to be saved,
passed on and merged. `engine/clock` grew sixfold, to 1,466 lines, and about thirty of the 77 open scripts of known bugs came from it. Some erased records early, and some revived expired ids.

We stopped patching, and split the two jobs. **Cluster time only names things. Only time that surely passed destroys them.**
[`clock/doc.go`](../internal/engine/clock/doc.go) and [`once/times.go`](../internal/engine/once/times.go) have the rules.

## The options

| Option | Verdict |
|---|---|
| Go on with doubts in each node | A doubt is a node's own, so nodes disagree, and a restart or a restore must rebuild it. That is where the bugs came from. |
| A hybrid logical clock | One fast clock puts everybody ahead, for good. A model caught that. |
| Each owner's own stopwatch | One fast monotonic clock erases its shards' records early. The model caught that too. |
| Believe an outage after a wait | That is 1.1.0. The wait stalls calls on right clocks, and fast ones still erase records after it. |
| **An odometer in each shard's log, run by a voted stopwatch** | What was skipped is replicated like any other state. Moves, restarts, backups and restores carry it with no code of their own. |

The price is lateness: an outage puts deadlines off, as does a restored backup's age. And fewer than half of the nodes stop serving, even with a shard's majority.

## What changed between the model and the product

The rules were first played in a small model, with instant commits. Five of them did not survive the product.

**The time lagged in an overload.** The model's `now` was at most half a second past the vote on the rows as they were sent. Late rows thus held it back, by up to 6 s with
three nodes and 13 s with 120, and a write with a later `seq` waits for it. We had thought that a row must never be aged, since a leap of the node's own clock would pass for age, and leaps would add up.
But that holds only for the floor, which is passed on. `now` may count the rows' ages, up to a bound, as long as it never feeds the floor. The bound is the time-out of contact, so it covers every delay at which nodes serve at all.
Logs do feed the floor, so they count less the largest bound.

- With round trips of 2 to 4 s and a region dark, the lag is now 0, on 3 to 60 nodes (`TestTwoRegionsKeepTheTimeThroughAnOverload`).
- In the simulator's crash at 150% of capacity, 3 of 25,920 writes waited for the time, each under 1 ms.
- It also cured a flaw that the model had not measured. A node on a fast wall clock ran half a second ahead for as long as that clock was wrong. Its answers would have made all other writes wait as long.
- A leaping monotonic clock now gains up to 1 s, and 4 s in an overload, where it gained 0.5 s. With over nine nodes it is four times that.

Our first try took the middle of a round trip whenever the guess was outside the rows' bounds. On a link that is slow one way, a guess that was 2 ms outside then leapt by seconds. The simulator found it. A near guess now goes to the nearer bound.

**Idle shards logged every 5 s.** That is 3,200 entries a second for 16,000 shards, and each wakes its shard's heartbeats. The entries serve one purpose: a process that restarts can't vouch for the time since the last one.

| A shard | Logs the time | Because |
|---|---|---|
| with nothing to end | never | |
| with outcomes only | eight times in `--keep-outcomes`, and at least hourly | none are added meanwhile, so lateness costs nothing |
| with deadlines | after a sixteenth of the time since one was set, but within 5 s to 5 min | a crash of its replicas then costs a deadline a sixteenth of its age at most |

We also weighed saving each replica's stopwatch reading, which needs no entries at all. But that is a node's own state again, in summaries that travel.

**A jump was seen by each owner**, between two entries. With rare entries, steering would pass for one. The node's clock now counts jumps, and its owners log them at once.

**A `seq` from a client's own fast clock waited 2 s.** In 1.1.0 it waited about 0.15 s. So a row also says the latest time that its node has logged, and such a write goes once all nodes' rows cover its arrival. It waits 2 s only while a node is away.

**Half always decided.** Then one fast clock of two sets the time, and at a start one slow clock sets it back by the whole outage, until the next node is heard.
A vote is now of a majority if one is heard, and a doubtful one waits 2 s after a start, a pause or a cut.

## What befalls a minority

Deadlines came late though half of the nodes had run throughout: [after a laggard took over](bugs/laggard-puts-off-deadlines.md), and [under cuts and lossy links](runs/links-and-overload.md).
In that record, each loss showed at a change of owner, or as a second node got into trouble. The first came after a pause of 1.08 s had used up the second that a shard holds back.

The odometer is meant to count what half of the nodes have run through. It counted only what its owner had itself seen them run through. **The missing rule is that a node takes the others' word for time that it missed.**

| The loss | How much | Now |
|---|---|---|
| A new owner counted from when it got the last entry, or from its own start. | The entry's delay: seconds after a pause, a cut or a copy | Votes, and heartbeats of shards with deadlines, say how old the sender's last entry surely is. A replica with the same entry keeps the greatest age. |
| A node's stopwatch stood while it was paused or cut off. | That time, if it kept a shard | It catches up as far as both its own clock and the vote have risen, by 4 s at most. After longer, an election tells it. |
| The tally of a node that had been paused stayed behind, and held the vote back once another node failed. | 1 s | It is set level when the node returns. |
| A new stopwatch stalled at each late row, until the stalls had built a reserve. | Up to 1 s a start | It starts with that reserve. Its own clock still bounds it. |

That replaced two kinds of entry, which owners had logged for members that came back or caught up. A vote's own time on the way [counts too](bugs/slow-link-puts-off-deadlines.md), at a node that has kept the time meanwhile.
In the simulator, six pauses, cuts or restarts in turn now cost under 50 ms in all (`TestFaultsOfEachNodeInTurnPutOffNoDeadline`).

We weighed two ways to lose nothing: one stopwatch for the cluster, with its reading in each entry, and trust in cluster time while that has been steady. Both date an entry by its maker's clock.
A machine that stood still unawares dates it too early, and the next owner would erase its records early by the whole pause. An age that counts from the entry's arrival has no such flaw.

## Wrong guesses

- We had a node drop its rows when its wall clock gained 2 s, in case the machine had stood still. That stopped writes at each step of NTP, for a heartbeat. New rows come as soon, so it gained nothing.
- We meant to pull a fast guess down to the vote. A relay that stood still can make old rows look new, and a right guess would then be lost for good. Only `now` is held down.
- We meant to keep the horizon's and the outcomes' gaps out of the log, as a new owner can make them up. But one that changes more often than outcomes last would then never leap them.

## Old data

Formats 2 to 4 have no odometer, and their idle shards logged nothing. Had the first new entry skipped all since the last old one, a month of idleness would have put each deadline off by a month.
So a shard's first step counts up to the time that its node had noted by the upgrade, less all that the note doubted or owed. Formats 2 and 3 have no note, and go by the latest time in any of the node's logs.

## What it costs

All runs were on three cores of a crowded machine, beside 1.1.0 or the commit before this design.

| | Before | Now |
|---|--:|--:|
| Lines in `engine/clock` | 1,466 | 733 |
| CPU a write at 30,000 a second, mean of four runs of `waybill bench` (each is ±2) | 36.4 µs | 37.2 µs |
| The share of time's own functions in a profile of that | about 1.4% | about 1.1% |
| An idle node of three, in % of a core, with 2,000 and 16,000 shards | 2.1, 7.6 | 2.2, 7.6 |
| The same half a minute after nearly every shard got a deadline | 2.7, 8.4 | 3.7, 10.3 |
| The same after four minutes, when the entries are 16 s apart | 2.4, 8.5 | 2.9, 10.1 |
| Misses in the sweep's 618 `thin` seeds up to 714, and those with room | 121, 11 | 129, 15 |

Seeds near a limit go either way, and the two that we played with other dice had the same spread as before. But three new misses with room were all cuts. A node that was cut off
held its calls for a second, as one does after a pause, and so a write waited 1.45 s where it had waited 1.12. It now refuses at once, which gives 1.11 s.
Only the 74 seeds with a cut were run again: 10 miss, none with room. That was 12 and 3 before this fix, and 8 and 0 with the old clock.

The tables also tipped a story about a thin link, whose queue had always grown: all that a lagging follower lacked went in one message. That is now cut to the link's room.
