# copied-disk-serves-running-copy

**State.** Fixed.

**Found by** an independent test of the second round of fixes to maps.

**How it showed.** A copy is tried out at other addresses, and left running. The real cluster goes on, and acknowledges a write.
n1's disk dies, and it starts by its usual command on its directory from the copy. It enrols with the copy's catalog, though
the founders that its flags name run on another. It says that it is ready, and answers the real cluster's clients from the copy's data.

**Cause.** internal/control/catalog/move.go:48 enrols a displaced node with the catalog of its map as soon as that works. `checkBasis`, and the check that no founder "runs on the map of another catalog", come only after, for a catalog that is down. Yet the nodes that its own flags name have just shown it another charter, which has it at the very address where it runs. After that rival.go keeps it with the copy, as the numbers tie and the copy's charter is later.

**Fix.** The disk may be a copy's, but the flags came with the machine. A displaced node does not enrol while a node that they name runs on another catalog. Those may be down, so with a catalog that was ever rebuilt or moved, as a copy's is,
the flags must also lead to it. And a displaced node has no place to lose, so it takes a working catalog's map that has it where it is, whatever the numbers (`catalog/choice.go`).

**Cost.** In a cluster whose catalog was rebuilt or moved, a node at a new address waits if its flags name no other node of the map. It says to give `--join`.

**Test.** `TestDiskFromARunningCopyDoesNotJoinIt`, `TestStoriesOfRivalMaps` and `TestGeneratedRehearsalsChangeNothing` in `internal/control/catalog`.
