# Elections

## The problem

A kill should cost 0.5 s at most. An independent audit saw one cost 1.05 s, when one survivor learnt of the death 0.25 s late.
[A first fix](bugs.md#late-news-of-a-death-split-the-vote) cured that very delay. The audit then tried others, from 0 to 700 ms,
and 48 of 1,160 timings were still slow, by up to 0.9 s.

## The cause

Followers stand in turn, 150 ms apart. But each counts from when it learnt of the death, so late news can make any two turns fall together.
Raft's pre-vote does not help then: each grants the other's, and each goes on to vote for itself. The window is wider than a packet's flight,
since a grant waits for the log's sync and a request does not.

We had taken the second that followed for a lease. It was the back-off, which standing had already doubled to 0.6 s, with up to 0.3 s of jitter.

A wider sweep showed a second cause, with no split. If the early survivor has the longer log, only it can win. Its pre-vote was
kept for 0.3 s and then forgotten, and when the late one stood, it refused and sat out its own back-off.

## The rules

They are in `shard/vote.go` and `shard/turn.go`, and replace the first fix. None changes who may get a vote.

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

## Why the news was late

We suspected the redial's back-off, or the catalog, which was down. But the two survivors' logs had their first refused dial 250 ms apart, to the
millisecond, and that is the gap between a dial's parallel attempts. So the first SYN had got no answer at all. Linux can drop one that meets a port just as it closes:
in a loop that dialled a closing listener, 20 of 74,832 closes left a dial hanging. A survivor dials at just that moment, as the dying process's other sockets have closed.
We have no capture of the audit's run, and 1,500 kills of an idle process never showed it, so this is an inference.

The second attempt now starts after 20 ms. A dial whose first SYN is dropped takes 21 ms, where it took 251:

    go test ./internal/transport/peer -run '^$' -bench DroppedSYN -benchtime 20x
