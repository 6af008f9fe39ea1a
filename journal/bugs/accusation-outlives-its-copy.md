# accusation-outlives-its-copy

**State.** Fixed by [ancestry](../ancestry.md). 1.1.0 has it, and the paragraphs up to The last fix tell of that version.

**Found by** an independent test of the fix of [copy-of-a-stopped-node-condemns-sound-ones](copy-of-a-stopped-node-condemns-sound-ones.md), which caused it. No release has it.

**How it showed.** n3 runs on a rehearsal's directory, and the sound n1 is restarted and waits. The operator stops the copy. n1 waited on, `status` did not say why, and `do-without n3` was no help.

**Cause.** A node that is accused as it starts takes no part, and only a later packet of the accuser's ended that (`core/doubt.go`). It was not among the node's waits.

**Fix.** It is a wait like the others. Once the accuser is stopped, `do-without` with [`--anyway`](do-without-gives-up-a-paused-witness.md) makes the node forget the accusation.

**What is left.** The accuser's silence ends nothing, as n1 sees the same in this history. n2 is down. n1's directory is copied to another machine, does without n2, and takes a write with n3, which then restarts twice.
The old directory is started on the old machine, and passes for proven. n3 accuses it and dies, and n2 returns. To go on would lose the write.
Nor does the accuser's removal end it, as an old disk's map may only lack that node. The accusation is not kept on disk, so a restart of n1 ends the wait too, at the same risk as `do-without`.

**Cost.** None.

**The last fix.** A node that has served since the copy is forked from it, and goes on without it. One that has not is behind, and goes into doubt. So no accusation holds up a start.

**Test.** `TestCopyOfAStoppedNodeStopsNobody` in `internal/verify/sim`.
