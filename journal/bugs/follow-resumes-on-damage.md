# follow-resumes-on-damage

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** One image of `backup --follow` is damaged at the destination (one flipped bit; CUT_SHORT=1 empties it), and `backup verify` says so.
The operator restarts the tool. For a missing object it starts again with new images, but of a damaged one it checks only the name.
It goes on saying "saved" and renewing waybill_backup_age_seconds, and no new cut can be restored until the next daily copy.

**Cause.** A restart checked only that the objects' names were there.

**Fix.** It reads back all that the last cut needs, as a restore would. Meanwhile it follows the log and writes cuts, but calls none saved. Damage [starts the series again](follow-says-saved-onto-nothing.md).
`verify` still fails for the damaged object, and now says if the latest cut restores all the same.

**Cost.** After a restart, the first "saved" and the metric wait for one reading of the backup, or [for a minute of it](../backup-workers.md#the-log).

**Test.** `TestFollowingDoesNotResumeOnDamage` in `test`.
