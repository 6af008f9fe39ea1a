# recovery-drops-a-write-it-holds

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes to recovery, after 1.0.0.

**How it showed.** An owner logs a write, sends it and crashes. The other two commit it, acknowledge its retry, and then lose their disks.
A plain `shard recover --accept-loss` threw the write away, though the survivor's log had it. 1.0.0 keeps it.

**Cause.** An attempt at [recovery-applies-a-refused-write](recovery-applies-a-refused-write.md) cut a former owner's log at the last entry that it had answered for. But what one owner never answered, the next may have.
The simulator's check that a recovery keeps all that a survivor holds had been narrowed to excuse just that. In its 3,461 recoveries of a shard, the attempt lost 56 more acknowledged writes, to save 5 refusals and 16 results.

**Fix.** The attempt is undone, and the check is as it was. A recovery keeps the longest log, all of it. Only `--drop-in-doubt` gives up a write that has applied.

**Cost.** That bug is open again for a surviving owner too.

**Test.** `TestRecoveryKeepsTheWritesInDoubtUnlessToldNotTo` in `test`, and `heldBySurvivors` in the simulator's `TestDisasterSeeds`.
