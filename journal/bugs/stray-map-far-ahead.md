# stray-map-far-ahead

**State.** Fixed.

**Found by** an independent test of the fixes to [catalog-forgets-an-edit](catalog-forgets-an-edit.md), by reading. It was then shown on real catalog members.

**How it showed.** While the catalog is down, a node brings the map of a copy that has made 100 edits. The others took it, though it lacked a confirmed edit of theirs, and `catalog rebuild` went by it.
Run on the stray node, that verb went by its map however few edits it was ahead.

**Cause.** A map named only the 64 before it, and one that could not be traced was given the benefit of the doubt. A rebuild looked only at maps with a higher revision than its own.

**Fix.** In `catalog/trail.go`:

- A map that can't be traced to the node's own is taken only from the catalog.
- So that this seldom befalls a sound map, the trail names *series* in place of edits. A process draws a random id for its drafts, and keeps it only while each descends from the last. A balancer's thousands of edits then take one entry. A map keeps 256.
- A greeting names the node's state, and a rebuild is refused while a node answers whose state the basis does not continue.

A longer list of digests was weighed: at 8 bytes an edit, in a value that every edit writes, a day of moves would not fit.

**Cost.** Up to about 4 kB a map. A node that has missed over 256 series, as when that many nodes joined, gets its next map only while the catalog works. A rebuild waits 2 s more for every 64 silent nodes.

**Test.** `TestMapFarAheadThatLacksAnEditIsNeitherTakenNorRebuiltFrom` and `TestTrailTellsDescentExactly` in `internal/control/catalog`.
