# recover-misses-a-moved-seat

**State.** Fixed.

**Found by** an independent test of the operator's tools. It is the rest of [recovery-elsewhere-needs-a-seat](recovery-elsewhere-needs-a-seat.md).

**How it showed.** Two of the catalog's three members were lost, and one started at a new address. No shard had lost its majority. Through a node without a seat, `shard recover --accept-loss` failed with "no answer from" that one, and rebuilt no catalog.

**Cause.** Only the seats hear of a node at a new address, and the verb asked them only if some shard did not serve.

**Fix.** It asks them whenever a node is silent (`movers` in `backup/view.go`). Backups and restores, which have no use for that, no longer do.

**Cost.** None.

**Test.** `TestTheViewHasTheMoversThatOnlyASeatKnowsOf` in `internal/control/backup`.
