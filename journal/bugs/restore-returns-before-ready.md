# restore-returns-before-ready

**State.** Fixed.

**Found by** an independent test of the manual.

**How it showed.** For about 1.5 s after `waybill restore` had printed `the cluster serves`, `waybill status` said `DEGRADED: 3 of 3 nodes are not ready`. Reads worked.

**Cause.** The command waited until every shard had an owner and its fence had passed. A node says that it is ready a little later.

**Fix.** The command also waits until every node that is up is ready. The restore is complete by then, so after 30 s the command only says that some nodes are not ready, and still succeeds.

**Left.** A restore that must revoke its own token does that first, and then cannot ask.

**Test.** `TestARestoreReturnsWithTheNodesReady`.
