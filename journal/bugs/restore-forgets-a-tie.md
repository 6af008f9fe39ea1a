# restore-forgets-a-tie

**State.** Fixed, in format 4.

**Found by** an independent test of the fixes for ties, which had missed it.

**How it showed.** After an outage, two nodes of three started, one on a slow clock, and a record got 80 s to live. The third returned, the time jumped, and the record rightly lived on. A restore of a later backup erased it 55 s early.
So did one of a backup from before the jump.

**Cause.** Only each node's own log had the jump that such deadlines, ids and outcomes make up for (`clock.Saved`).

**Fix.** A manifest has the **lag**: the skip, and how far the time may still be behind. A restore treats that as a start of all would (`engine/clock/lag.go`), and puts the resulting skip into the new cluster's map. That cluster's backups carry it on.
A backup [asks the nodes anew for each cut](follow-misses-a-tie-between-cuts.md).

**Cost.** Those of [any skip](end-of-a-tie-erases-records-early.md), now in the restored cluster too. [One fast clock](one-fast-clock-revives-old-ids.md) can bring one about, if a node was down at the cut.

**Test.** `TestARestoreMakesUpForTheOldClustersLag` in `internal/engine/clock`, and `TestARestoreKeepsWhatTheOldTimeWasBehind` in `test`.
