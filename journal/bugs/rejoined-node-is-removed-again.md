# rejoined-node-is-removed-again

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test, after 1.0.0. Its script was lost, and the bug was found again from its name.

**How it showed.** A node was removed while another was down. It was started under the same name on a new directory, and joined through that other, which had just come back. It said that it had been removed, and exited with 0, so no supervisor would try again. No data is lost.

**Cause.** An empty directory takes the first map that it is given. If that has its name, it takes itself for a refill and does not enrol. The next map lacks it.

**Fix.** It first asks the nodes with seats, and up to 15 others, for a later map. If that no longer has its number, it goes by that one, and enrols (`catalog/join.go`).
If none of them knows of the removal, it takes the old number, since to wait for the catalog would stop refills while that is down. But the number is provisional until the catalog has shown it too.
A node that loses a provisional number starts again, and enrols (`catalog/provisional.go`).

**Cost.** A start on an empty directory takes up to 2 s more while one of those nodes is silent.
A refilled node that is removed before it has ever reached the catalog joins again if it is left running.

**Test.** `TestRemovedNodeJoinsAnewThroughOneThatMissedTheRemoval` and `TestRefilledNodeThatTheCatalogHasConfirmedStaysRemoved` in `internal/control/catalog`, and `TestRemovedNameJoinsAnewThoughItFirstTookItsOldNumber` in `test`.
