# recover-gives-up-after-its-rebuild

**State.** Fixed.

**Found by** `TestRecoveryTakesNodesAtNewAddresses`, which failed once on a starved machine, and an independent test of the operator's tools.

**How it showed.** `shard recover --accept-loss` rebuilt the catalog, and then failed with the advice to do just that. Nothing was lost.

**Cause.** It gave the nodes at new addresses only 8 s to take the new map and start.

**Fix.** It waits a minute for them, as for any node that lacks the latest map (`backup/recover.go`).

**Test.** That test, which shows it only when nodes are slow to start.
