# stale-node-rebuilds-catalog

**State.** Open.

**Found by** an independent test of maps, after 1.0.0.

**How it showed.** n3 is down for repairs while n4, n5 and n6 take the place of n1 and n2, which are removed. n3 then returns by its usual command.
It knows only n1 and n2, and never asks the nodes that call it, so it stays on its old map for good and says that the catalog is down.
`waybill catalog rebuild` is the documented cure for members that are gone for good, "touches no data", and refuses while the
catalog works. On n3 it is accepted, though nothing is cut off. The real nodes take n3's map, are not in it, stop as "removed",
and at their next start tell the operator to empty their directories, which hold the only copies.

**Cause**, by the lines of 1.0.0. (1) internal/control/catalog/spread.go:58 `NoteCaller` ignores callers once a node has any map, so `follow` and `refresh` ask only the nodes of the old map and flags.
(2) rebuild.go:33 takes "my old seats don't answer" for "the catalog is gone". (3) catalog.go:212 `adopt` takes any higher revision, also while its own catalog works:
that third is shared with copy-map-takes-over.

**Fix.** None has been tried yet.

**Test.** `test/known/stale-node-rebuilds-catalog`, which is expected to fail.
