# two-recoveries-both-serve

**State.** Fixed.

**Found by** an independent test of [an earlier fix](old-machines-serve-beside-a-survivor.md).

**How it showed.** Of four nodes, each pair is thought lost in turn, and shards are recovered from the other. When the pairs met, both served on. 9 of 12 strong reads gave 40 where 4040 was acknowledged.

**Cause.** A map that would undo something was refused before it was asked whether it has a recovery. Each side's map undid the other's. Old machines that had run `upgrade finalize` refused their survivor's map in the same way.

**First fix.** Such a map is [disputed](rehearsed-disk-overrules-sound-nodes.md), and never taken, not even on `catalog decide real` (`clashesWith` in `catalog/descent.go`). A decision reaches the nodes of both sides,
so `catalog decide rehearsal` now frees only those of the catalog where it was given.
A handshake told only the latest generation, so the side with the later recovery served on for seconds, and both did if the two were of the same minute. It now has a digest of all generations, and both ends ask if theirs differ.
All four nodes had stopped 0.3 to 0.5 s after the second pair was started, where that took 3 to 6 s.

**Its cost.** Both sides stop until an operator keeps one, and the other's writes are given up. A disk from a rehearsed recovery now also stops a cluster that has been recovered, retired or finalized since the copy was made.
A node also asks a peer that is only behind it for its map, if that peer's has any recovery.

**What that left.** Nodes of 1.0.0 dispute nothing. Two sides that have the very same generations are [told apart by their charters](two-recoveries-in-one-minute.md).

**Fix.** Each side has its own [lineage](../lineage.md), so they exchange no packet, and both halt when they meet. `catalog decide` keeps either. Until they meet, a side serves only if [it is half of the nodes and has run on](old-disks-serve-after-recovery.md).

**Test.** Its story in `TestStoriesOfRivalMaps`, and `TestOnlyOneOfTwoRecoveredSidesGoesOn`, in `internal/control/catalog`. `TestTwoRehearsedDisksServeNothing` in `test`.
