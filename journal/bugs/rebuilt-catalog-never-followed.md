# rebuilt-catalog-never-followed

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix of rival maps](../catalog.md#rival-maps), after 1.0.0.

**How it showed.** The catalog is rebuilt on a node that has missed one edit. The other two kept the dead catalog's map, and `catalog rebuild` was refused on all three. Records were still served.

**Cause.** A node gave up edits only after most other nodes had, even with its own catalog down. Each of the two waited for the other.

**Fix.** With its own catalog down, a node follows the first of its peers to a catalog that works, if that has all its nodes at their addresses and no new recovery (`catalog/choice.go`). Then no node or replica is given up with the edits.

**Cost.** If the old catalog was only slow to start, a needless rebuild now wins, and edits that it missed are lost, as in 1.0.0. If the rebuild has missed a join, nodes still wait for most of the others.

**Test.** `TestNodeOfADeadCatalogFollowsARebuildThatMissedAnEdit` in `internal/control/catalog`.
