# restarted-witness-is-ignored

**State.** Fixed by [ancestry](../ancestry.md). 1.1.0 has it, and the paragraphs up to The last fix tell of that version.

**Found by** the simulator, in seed 11943.

**How it showed.** n4, which holds no replica, is rolled back. Only n3 remembers the run that it has lost, and has restarted three times since n4's disk saw it. The two ignore each other for ever, so a shard that n3 owns never finishes its move to n4. It serves meanwhile.

**Cause.** n4 is not in doubt when it hears n3's mark. Such a disk is condemned by one peer's mark of a run that it does not remember only if that peer has started at most once since (`weigh` in `liveness/witness.go`), as some rehearsals don't show otherwise. No second witness comes.

**Tried.** Without that condition the seed passes. It was not kept: the condition keeps a rehearsal's disk from emptying sound nodes, as [a like one](old-disk-waits-for-a-new-one.md) does.

**Way out.** [Start the rolled-back node on an empty disk](../../docs/repair/node.md#shards-wait-for-an-absent-node), and keep its directory.

**The last fix.** A disk that holds no replica, and may have gone back, gives way. The witness's restarts no longer count.

**Test.** `TestEmptyNodeGoesBackAndItsWitnessRestarts` in `internal/verify/sim`.
