# interrupted-restore-opens

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** An operator restores with the wrong --at, sees that in the first line, and presses Ctrl-C while the verb waits for its fence,
which is most of a small restore's time. The cluster should stay closed until a run has finished. It opens by itself, and takes writes.
The operator then runs `restore` for the latest cut. That prints "restored" and exits 0, and has restored nothing.

**Cause.** The step that opens the cluster, and cannot be undone, came before the minute's wait for the fence. A later run then took over the cut that was begun, whatever it had been asked for, and found nothing to do.

**Fix.** The verb asks for a fence, waits it out with the cluster closed, and only then opens it. A cluster that is open refuses every restore, also of the same cut, so the step `report` is gone.
A run that is interrupted in the moment after it has opened the cluster has done its work, and the next says so as it refuses.

**Cost.** A run that takes over from an interrupted one waits for a whole fence again. Nodes of 1.0.0 still open before the wait.

**Test.** `TestAnInterruptedRestoreLeavesTheClusterClosed` and `TestKilledBackupsAndRestoresRunAgain` in `test`.
