# new-disk-ready-while-shard-is-ownerless

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the fix of [ready-while-its-shard-moves-away](ready-while-its-shard-moves-away.md), which had missed it.

**How it showed.** A shard was moving, and had no owner: one old node was down, and another on a new disk. When the first came back, all were ready for a moment. A second disk was taken, and the shard lost its majority.

**Cause.** The new disk waited only 4 s for an owner to ask.

**Fix.** It waits until every shard's owner has answered (`node/missed.go`).

**Cost.** A node that joins, or has a new disk, is not ready while any shard has no owner. It serves all the same.

**Test.** `TestVoterThatIsMovingAwayIsNotReadyOnANewDisk` in `test`.
