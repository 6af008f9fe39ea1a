# dead-joiner-stops-a-lone-node

**State.** Fixed for a joiner that dies before any shard is placed on it.

**Found by** an independent test of the operator's tools.

**How it showed.** A lone founder with the default `--replicas` stopped serving, until `--replace-after`, when a second node joined and died. `node remove` of the dead one was refused.

**Cause.** The vote on the time, and the check of a drain, went by the replicas that are wanted, and not by those that are placed.

**Fix.** One node of two tells the time if a shard is placed on it alone (`clock/table.go`). A dead node with no shard can always be drained (`admin/change.go`).

**Cost.** That node then goes by its own clock, as it did before the other joined.
Once all shards are placed on both, neither serves alone, even while the joiner is still being copied to. The map does not tell that from two voters, and one of those must not trust its own clock.

**Test.** `TestOneOfTwoTellsTheTimeIfItHoldsAShardAlone` in `clock`, and `TestALoneNodeOutlivesAJoinerThatDies` in `admin`.
