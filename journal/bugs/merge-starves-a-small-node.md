# merge-starves-a-small-node

**State.** Fixed in the store. No fleet has run the fix. No answer was wrong.

**Found by** [a run on 120 machines of two cores](../fleet-after-the-mends.md).

**How it showed.** About 640 s after they started, all nodes merged their first 64 runs of event files, at 13 MB a second each. A node's own use of its machine rose from about 21% to about 40% for half a minute.
[The hottest shard's owners](hot-shard-has-no-machine-with-room.md) had no idle time even before that, and merged all the same.

**Cause.** A chore earns credit by the writes, or by the clock if that gives more. The clock's 32 MiB a second suit a large machine, and are many times what these nodes' writes need.
Late rounds only made a merge use up the credit that it had saved, which is an eighth of a second's.

**Fix.** While rounds are late, a merge of event runs earns a sixteenth as much by the clock. It earns by the writes as before, so it still ends before the next is due. One that is urgent, or that a purge needs, is not slowed.

**Cost.** On a node that stays short of processors, histories take more reads for longer. Nodes that started together still begin their merges together.

**Test.** `TestAMergeOfRunsSlowsDownWhileCallsWaitButStillEnds` in `store`. No earlier test had late rounds and a merge that goes by the clock.
