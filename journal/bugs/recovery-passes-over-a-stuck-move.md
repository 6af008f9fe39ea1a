# recovery-passes-over-a-stuck-move

**State.** Fixed.

**Found by** a fresh seed of the simulator, one in about 5,000.

**How it showed.** Two disks were lost just as a move ended. The shard never had an owner again, and `shard recover` called it sound.

**Cause.** A recovery judged a shard by the latest members that any replica knew of, and most of those were left. But only a learner knew them. The voters still went by the members before the move, and could win no election.

**Fix.** A shard is also lost if no voter can win by the members that it knows of (`shard/remains.go`).

**Test.** `TestAShardIsLostIfNoVoterCanWinByTheMembersThatItKnows` in `internal/engine/shard`.
