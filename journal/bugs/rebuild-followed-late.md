# rebuild-followed-late

**State.** Fixed.

**Found by** an independent test of the second round of fixes to maps.

**How it showed.** After a rebuild, the other nodes took up to 10 s to follow the new catalog, and `shard recover` gave up on them.

**Cause.** A node with a seat asks one other at random for a newer map, and that one holds the request for 3 s if it has none. So nodes spent turn after turn on each other, before they asked the one that had rebuilt.
Each then took 2 s to find its own catalog down, and 2 s more for a second look if the rebuild had missed an edit.

**Fix.** The node that rebuilt tells all the others, once its catalog works (`catalog/rebuild.go`). There is no second look.

It now takes 4 to 6 s on a busy machine: 2 for the new catalog to start, and 2 for each node to find its old one down.

**Cost.** One request to each node. 1.0.0 does not know it, and finds the map as before.

**Test.** `TestRebuildIsAnnounced` in `internal/control/catalog`.
