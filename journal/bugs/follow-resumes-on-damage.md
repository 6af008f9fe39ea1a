# follow-resumes-on-damage

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** One image of `backup --follow` is damaged at the destination (one flipped bit; CUT_SHORT=1 empties it), and `backup verify` says so.
The operator restarts the tool. For a missing object it starts again with new images, but of a damaged one it checks only the name.
It goes on saying "saved" and renewing waybill_backup_age_seconds, and no new cut can be restored until the next daily copy.

**Cause**, by the lines of 1.0.0. internal/control/backup/archive/plan.go:176 `LogSize` checks only that names exist, not even their sizes; follow.go:27 trusts it. Kin of follow-says-saved-onto-nothing.

**Fix.** None has been tried yet.

**Test.** `test/known/follow-resumes-on-damage`, which is expected to fail.
