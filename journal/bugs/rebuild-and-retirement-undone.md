# rebuild-and-retirement-undone

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix of rival maps](../catalog.md#rival-maps), after 1.0.0.

**How it showed.** n1 and n2 are down, so the catalog is rebuilt on n3 in order to retire the cluster. They start again, with their old catalog. n3 gave up its map for theirs, and acknowledged writes.

**Cause.** A retirement was not among the things that another map must not undo. And the two old members outvoted the map that had it.

**Fix.** A retired node refuses a map that is not retired, unless that has all its edits, as after the cluster is opened again. A node takes a retired map whatever the numbers, if a peer that shares a shard with it runs on that map (`catalog/choice.go`).

**Cost.** A node on a copy that was retired does not go over to the real map by itself. Lesser edits of a rebuilt catalog, such as drains and pins, are still lost if more nodes return to the old one.

**Test.** `TestMostNodesGiveWayToARetirement` and `TestWhatARivalMapKeepsAndUndoes` in `internal/control/catalog`.
