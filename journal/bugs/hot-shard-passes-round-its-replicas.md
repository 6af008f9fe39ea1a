# hot-shard-passes-round-its-replicas

**State.** Fixed, though no fleet has run the second fix yet. No answer was wrong.

**Found by** [running 1.3.0 and 1.4.0 in turn on 120 machines](../fleet-in-turn.md).

**How it showed.** The owner of the hottest counter judged itself slow and gave its shards away. Three or four seconds later its heir did the same, and then the third replica. Each such move took the fleet's p99 to between 0.4 and 2 s for some seconds.

**Cause.** [The fix for starved hot owners](starved-hot-owner-passes-for-busy.md) stopped excusing a lag by load once others took about 68% of the machine, against 54% from its peers.
But a hot owner's own packets take that much. Its host also withholds 20 to 30% from whichever machine is the busiest, against 8% from the median one. Nine of the ten verdicts that we read gave 71 to 75%.

**Fix.** Such a node's rounds must also take six times as long as its peers' (`isStarved` in `liveness/outlier.go`). The first owner's rounds had mostly taken about four times as long.

| Build | Seconds of load with no fault | Times that one of the three replicas gave way |
|---|--:|--:|
| 1.3.0 | 132 | 1, and that was a follower |
| Before this fix | 451 | 21 |
| With it, and with a backup | 620 | 11, all within 90 s |

**The second fix.** A hot owner that fell far enough behind still gave way, and its heir inherited the backlog and did the same. From reading, a round's packets fed that verdict twice.
They count in its length, which is right, as writes wait for them. But they also [pinned admission](many-peers-pin-admission-at-32.md), so the node served no more than its peers, and its load no longer excused it.

That is mended, and the time by which admission now prolongs a round does not count towards the six times. No node can tell time that a host withholds from a busy machine from time that it would withhold anyway, so the first owner may still try giving way.
But while a peer has given its shards away, only the older rule of 30 points holds. So the heir keeps the shard.

**Cost.** While one node is slow, a second hot owner that its host starves by less than 30 points keeps its shards, as in 1.3.0.

**Test.** The case "a hot owner that is full" of `TestWhoIsAnOutlier` fails without the first fix, and `TestAHotShardDoesNotPassRoundItsReplicas` without the second.
