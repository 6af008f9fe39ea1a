# saved-onto-what-is-cut-short

**State.** Fixed. No release had it.

**Found by** [an independent test of backups](../runs/backups.md), after 1.1.0.

**How it showed.** In three ways, a cut was called saved and did not restore.

1. `backup --job` is killed, one of its images is cut short at the destination, and it is run again. It says "saved", and exits 0.
2. An image of `--follow` is cut short, and the tool is restarted. If reading back has not reached that image in a minute, it says "saved".
3. An image is there, but every read of it fails. A minute after a restart, the tool says "saved" between two reports of that failure, however small the backup.

**Cause.** Images of an earlier run, and all that was not yet read back, were checked only by name. And the minute ran whether anything was being read or not.

**Fix.** An object's name has its stored size, and each look for the name compares it, at no further request. The minute counts only within one reading, so a failure begins it anew.

**What is left.** Damage that keeps the size shows only when it is read. `--job` reads nothing back, like any single backup. Objects of 1.1.0 and before have no size in their names.

**Tests.** `TestAListShowsWhatIsCutShort` and `TestNoCutIsCommittedOntoWhatIsCutShort` in `control/backup/archive`, and `TestNoCutIsCalledSavedWhileReadingBackFails` in `control/backup`.
