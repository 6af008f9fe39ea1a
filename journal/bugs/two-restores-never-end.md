# two-restores-never-end

**State.** Fixed. 1.0.0 has the same code.

**Found by** an independent test of the operator's tools.

**How it showed.** Two runs of `restore` for different cuts, as when the first was thought dead, took the cluster from each other for ever, and neither said so.

**Cause.** A run took any other cut's record in the catalog for that of an interrupted run, and began again.

**Fix.** A run fails once it sees a record with a later generation than its own last one. So the run with the latest goes on. That may be the one which was started first.

**Cost.** None.

**Test.** `TestARestoreDoesNotTakeTheClusterBackFromALaterOne` in `internal/control/backup`.
