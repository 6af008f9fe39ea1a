# starved-hot-owner-passes-for-busy

**State.** Fixed, and shown in the simulator. On real machines the fix [also moved hot shards that were only busy](hot-shard-passes-round-its-replicas.md), so it has been narrowed. No answer was wrong.

**Found by** [following single writes across 120 machines](../where-the-time-goes.md).

**How it showed.** The hottest counter's first owner lost 42% of its processors to its host, and kept the counter for minutes at a time. That machine and its heir held up 22% of the slowest writes.
Once the host took 50 to 69% for ten seconds, and writes waited up to 7.3 s before the node gave way.

**Cause.** A node that lags is excused if it has more load than its peers, unless it is *robbed*: others take 30 points more of its processors than of its peers'.
On those machines the network and the host took 54% from the median node. And when a host withholds more, the network gets less, so the starved owner read only 71%.

**Fix.** Load no longer excuses a lag if others take 30% of what they leave to the peers, and at least 10 points (`isStarved` in `liveness/outlier.go`). Its rounds must also take six times as long as its peers'.
[The earlier objection to a ratio](../slow-is-not-dead.md#asking-the-kernel) was that the node with the fewest shards on a shared machine would pass for robbed. That node has no load to excuse it, so nothing changes for it.

Before that last condition was added, we tried both rules on the run's samples, for the seconds in which a machine owned the counter:

| The owner's rounds a second | Seconds | Robbed, by the old rule | Squeezed |
|---|--:|--:|--:|
| Under 100 | 119 | 1 | 75 |
| 100 to 200 | 332 | 0 | 75 |
| Over 200 | 243 | 0 | 2 |

**Test.** `TestStarvedHotOwnerGivesWayWhereTheNetworkTakesHalfOfEachMachine` in the simulator fails without the fix, and so does a case of `TestWhoIsAnOutlier`.
We also played that story for 10 s more, with three seeds. The p99 of those seconds was 1,411, 1,003 and 1,148 ms before the fix, and 40, 37 and 45 ms after it.
