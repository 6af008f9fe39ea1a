# two-recoveries-both-serve

**State.** Fixed, but for the seconds until the side with the later recovery asks the other.

**Found by** an independent test of [an earlier fix](old-machines-serve-beside-a-survivor.md).

**How it showed.** Of four nodes, each pair is thought lost in turn, and shards are recovered from the other. When the pairs met, both served on. 9 of 12 strong reads gave 40 where 4040 was acknowledged.

**Cause.** A map that would undo something was refused before it was asked whether it has a recovery. Each side's map undid the other's. Old machines that had run `upgrade finalize` refused their survivor's map in the same way.

**Fix.** Such a map is [disputed](rehearsed-disk-overrules-sound-nodes.md), and never taken, not even on `catalog decide real` (`clashesWith` in `catalog/descent.go`). A decision reaches the nodes of both sides,
so `catalog decide rehearsal` now frees only those of the catalog where it was given.

**Cost.** Both sides stop until an operator keeps one, and the other's writes are given up. A disk from a rehearsed recovery now also stops a cluster that has been recovered, retired or finalized since the copy was made.

**Left.** A handshake tells only the latest generation. So the side with the later recovery serves until it asks a node of the other for its map, which each node does in turn. Nodes of 1.0.0 dispute nothing.

**Test.** Two stories in `TestStoriesOfRivalMaps`, and `TestOnlyOneOfTwoRecoveredSidesGoesOn`, in `internal/control/catalog`.
