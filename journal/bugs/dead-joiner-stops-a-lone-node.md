# dead-joiner-stops-a-lone-node

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A lone founder with the default `--replicas` stopped serving, until `--replace-after`, when a second node joined and died. `node remove` of the dead one was refused.

**Cause.** The vote on the time, and the check of a drain, went by the replicas that are wanted, and not by those that are placed.

**Fix.** One node of two tells the time if a shard is placed on it alone (`clock/table.go`). A dead node with no shard can always be drained (`admin/change.go`).

**Cost.** That node then goes by its own clock, as it did before the other joined.

**Second fix.** Once all shards were placed on both, neither served alone, even while the joiner was still being copied to. The map did not tell that from two voters. [Now it does](two-dead-joiners-stop-a-lone-node.md).

**Test.** `TestOneOfTwoTellsTheTimeIfItHoldsAShardAlone` in `clock`, and `TestALoneNodeOutlivesAJoinerThatDies` in `admin`.
