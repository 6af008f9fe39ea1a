# two-cuts-of-one-time

**State.** Fixed.

**Found by** `TestFollowingWorkersLeaveNoGapWhenOneDies`, once on crowded cores.

**How it showed.** A worker of `backup --follow` took over the cuts. `verify` then said that one shard's log broke off, which spoilt the cuts up to that shard's next image.

**Cause.** A leader that wakes from a pause makes cuts until it learns of its successor, and both may come to the same time. The next leader took the last of those two manifests for its parent, but the cursors of the first.
Entries that only the first had read were then in no object of its line.

That is from reading, and a unit test shows it. The failing run's backup was not kept, and 72 more runs passed without the fix.

**Fix.** The cursors are those of the parent (`backup/follow.go`). And a new leader adopts no image whose stamp two cuts share, as it may have been begun between them.

**Test.** `TestALeaderGoesOnFromOneOfTwoCutsOfOneTime` in `internal/control/backup`.
