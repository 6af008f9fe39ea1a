# copied-disk-serves-running-copy

**State.** Open.

**Found by** an independent test of the second round of fixes to maps.

**How it showed.** A copy is tried out at other addresses, and left running. The real cluster goes on, and acknowledges a write.
n1's disk dies, and it starts by its usual command on its directory from the copy. It enrols with the copy's catalog, though
the founders that its flags name run on another. It says that it is ready, and answers the real cluster's clients from the copy's data.

**Cause.** internal/control/catalog/move.go:48 enrols a displaced node with the catalog of its map as soon as that works. `checkBasis`, and the check that no founder "runs on the map of another catalog", come only after, for a catalog that is down. Yet the nodes that its own flags name have just shown it another charter, which has it at the very address where it runs. After that rival.go keeps it with the copy, as the numbers tie and the copy's charter is later.

**Fix.** None has been tried yet.

**Test.** `test/known/copied-disk-serves-running-copy`, which is expected to fail.
