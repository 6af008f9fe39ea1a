# restore-on-slow-clocks

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** A cluster is backed up, acknowledges a write 15 s later, and is lost. The backup is restored into a cluster whose
clocks are a minute behind. The fence ends before that write's id. So its look-up is UNKNOWN where NOT_APPLIED is
promised, and a write that the old cluster answered NOT_APPLIED ("none ever will") applies when a late copy arrives.

**Cause**, by the lines of 1.0.0. The fence is reckoned from the new cluster's clocks alone (control/admin/restore.go:191).

**Fix.** None has been tried yet.

**Test.** `test/known/restore-on-slow-clocks`, which is expected to fail.
