# stale-node-rebuilds-catalog

**State.** Fixed.

**Found by** an independent test of maps, after 1.0.0.

**How it showed.** n3 is down for repairs while n4, n5 and n6 take the place of n1 and n2, which are removed. n3 then returns by its usual command.
It knows only n1 and n2, and never asks the nodes that call it, so it stays on its old map for good and says that the catalog is down.
`waybill catalog rebuild` is the documented cure for members that are gone for good, "touches no data", and refuses while the
catalog works. On n3 it is accepted, though nothing is cut off. The real nodes take n3's map, are not in it, stop as "removed",
and at their next start tell the operator to empty their directories, which hold the only copies.

**Cause**, by the lines of 1.0.0. (1) internal/control/catalog/spread.go:58 `NoteCaller` ignores callers once a node has any map, so `follow` and `refresh` ask only the nodes of the old map and flags.
(2) rebuild.go:33 takes "my old seats don't answer" for "the catalog is gone". (3) catalog.go:212 `adopt` takes any higher revision, also while its own catalog works:
that third is shared with copy-map-takes-over.

**Fix.** A node asks a caller that its map lacks for its map, so it catches up, and a rebuild is refused if any node shows edits that it would lose. If one is made all the same,
the others keep their map, and the stale node goes over to it: [Rival maps](../catalog.md#rival-maps). No message tells an operator to empty a directory.

**Cost.** Nodes take about 2 s longer to follow a rebuilt or moved catalog.

**Test.** `TestStaleNodeLearnsFromThoseThatCallIt`, `TestRebuildOnAStaleNodeThrowsNobodyOut` and `TestRebuildBehindACutGivesWayToMostNodes` in `internal/control/catalog`.
