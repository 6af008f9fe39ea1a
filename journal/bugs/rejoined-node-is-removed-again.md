# rejoined-node-is-removed-again

**State.** Fixed, unless all nodes that know of the removal are out of reach. 1.0.0 has it.

**Found by** an independent test, after 1.0.0. Its script was lost, and the bug was found again from its name.

**How it showed.** A node was removed while another was down. It was started under the same name on a new directory, and joined through that other, which had just come back. It said that it had been removed, and exited with 0, so no supervisor would try again. No data is lost.

**Cause.** An empty directory takes the first map that it is given. If that has its name, it takes itself for a refill and does not enrol. The next map lacks it.

**Fix.** It first asks the nodes with seats, and up to 15 others, for a later map. If that no longer has its number, it goes by that one, and enrols (`catalog/join.go`).

**Cost.** A start on an empty directory takes up to 2 s more while one of those nodes is silent.

**Left.** If no node that knows of the removal answers, or the catalog was also rebuilt since the old map, nothing tells it from a refill. The cure is one more new directory.
To wait for the catalog would stop refills while that is down. To enrol when the removal is heard of would bring back a refilled node that was really removed.

**Test.** `TestRemovedNodeJoinsAnewThroughOneThatMissedTheRemoval` in `internal/control/catalog`.
`test/known/rejoined-node-is-removed-again` shows what is left, and is expected to fail.
