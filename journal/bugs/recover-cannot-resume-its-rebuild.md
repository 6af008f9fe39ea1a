# recover-cannot-resume-its-rebuild

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** `shard recover --accept-loss` was rebuilding the catalog when that node was killed and restarted. The next run failed with "n2 does not have the latest map yet". A run that was left going waited on for a catalog that never came.

**Cause.** The node was stranded (`catalog/stranded.go`): its map has a higher revision, and never spreads. The tools could not see that.

**Fix.** A stranded node says so in its answers to the tools. A recovery lists the losses without waiting for that map, and rebuilds the catalog again. It chooses no survivor by such a map (`backup/recover.go`).
The wait for a new catalog asks the node that began it, and ends if that is stranded (`admin/await.go`).

**Cost.** If that node stays down, the wait fails, though the new catalog may have come up without it.

**Test.** `TestRecoveryGoesOnAfterARebuildThatWasCutShort` in `internal/control/backup`, and `TestRebuildThatWasCutShortIsNotWaitedFor` in `internal/control/admin`.
