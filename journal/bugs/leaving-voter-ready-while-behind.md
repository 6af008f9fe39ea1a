# leaving-voter-ready-while-behind

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the fix of [ready-while-its-shard-moves-away](ready-while-its-shard-moves-away.md), which had missed it.

**How it showed.** A node that still voted in a shard that was moving away came back far behind, and was ready for its first 2 s. A rolling restart went on, and stopped the shard.

**Cause.** A start waited only for the shards that are placed on the node.

**Fix.** It waits for every replica that votes (`core/standing.go`).

**Cost.** A node that was replaced is ready only once it has heard so.

**Test.** `TestVoterThatIsMovingAwayStartsUnready` in `internal/verify/sim`.
