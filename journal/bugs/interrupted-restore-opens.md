# interrupted-restore-opens

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** An operator restores with the wrong --at, sees that in the first line, and presses Ctrl-C while the verb waits for its fence,
which is most of a small restore's time. The cluster should stay closed until a run has finished. It opens by itself, and takes writes.
The operator then runs `restore` for the latest cut. That prints "restored" and exits 0, and has restored nothing.

**Cause**, by the lines of 1.0.0. internal/control/backup/restore.go:61 makes the step `open`, which cannot be undone, before the wait. A later run with no --at then silently takes the begun cut (restore.go:93, "too late for a newer one"),
internal/control/admin/restore.go:77 (`fits`) lets it in while `Reported` is unset, and load.go:35 returns "done" at once.

**Fix.** None has been tried yet.

**Test.** `test/known/interrupted-restore-opens`, which is expected to fail.
