# two-cut-rebuilds-refuse-a-third

**State.** Fixed.

**Found by** [an independent test](../runs/catalog.md).

**How it showed.** One node died as it began `catalog rebuild`. The verb was run on a second while the first was down, and that died at the same step.
Once both were back, all three nodes refused a rebuild. Each of the two named the other as the one to ask. Writes and reads need no catalog.

**Cause.** Each has saved a charter that the other's does not descend from. `basisAmong` takes a stranded node's map only if it includes the node's own, so `checkBasis` counts the other charter as an edit that would be lost.

**Fix.** A stranded charter has no edits of its own, so it is judged by the map that it was made from. The new charter succeeds both.

**Test.** `TestARebuildFollowsTwoThatWereCutShort` in `internal/control/catalog`.
