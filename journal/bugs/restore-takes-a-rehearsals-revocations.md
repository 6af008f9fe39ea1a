# restore-takes-a-rehearsals-revocations

**State.** Fixed.

**Found by** an independent test of [the fix for successors](restore-ignores-a-successors-revocations.md), by reading.

**How it showed.** A restore was rehearsed beside the live cluster. The copy revoked a name, and was backed up to the same place. A later real restore then refused that name's tokens.

**Cause.** Every cluster that had been restored from another counted as its successor.

**Fix.** One that was restored with `--beside-old` is a rehearsal if its source has a later cut at which it was not retired. The restore passes over its lists, and says so.
The flag alone would not do, as a real restore needs it where a proxy answers for the old nodes. Nor would the later cut alone, as a lost cluster may come back with its backup running.

**Cost.** If the source was never backed up after the rehearsal began, the place looks just as after a real restore with that flag. The lists are then taken, which is the safer error. So are those of backups below format 8.

**Test.** `TestARestoreTakesTheRevocationsOfASuccessorAndNotOfARehearsal` in `test`.
