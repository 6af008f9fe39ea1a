# removed-node-loops-under-systemd

**State.** Fixed.

**Found by** an independent test of the operators' tools, after 1.0.0.

**How it showed.** A removed node that was started again exited with 1, which the unit restarts every 2 s for ever. It also told the operator to empty its directory.

**Cause.** `catalog.Start` returned an ordinary error.

**Fix.** It logs why it stops, and exits with 0, as it does when it is removed.

**Cost.** None.

**Test.** `TestRemovedNodeEndsWellAndComesBackEvenOnAnOldDisk` in `internal/control/admin`.
