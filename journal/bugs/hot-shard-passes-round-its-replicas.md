# hot-shard-passes-round-its-replicas

**State.** Fixed in part. No release had it, and no answer was wrong.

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

**What is left.** A hot owner that falls far enough behind still gives way, and its heir inherits the backlog and does the same. The rule can't tell time that a host withholds from a busy machine from time that it would withhold anyway.

**Test.** The case "a hot owner that is full" of `TestWhoIsAnOutlier` fails without the fix.
