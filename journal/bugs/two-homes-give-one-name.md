# two-homes-give-one-name

**State.** Fixed. No release had it.

**Found by** seed 99000851 of `TestWritesWithPartsMakeProgress`.

**How it showed.** With no fault and quick disks, the oldest write waited 1.4 s for a younger write's lock, and writes behind it were told `LOCKED`.

**Cause.** A lock's name is unique only for its home. Two homes on one node gave the same name in one round, for one record. The first home's late promise to end its lock was taken
for a promise about the second's, so the shard did not ask for that one until it had lasted a second. Commits and releases did compare the homes, so no write was torn.

**Fix.** `heldLock.is` compares both, for answers and for ends.

**Cost.** None.

**Test.** `TestAnotherHomesPromiseDoesNotCountForALockOfTheSameName` in `owner`.
