# old-machines-serve-while-they-confirm

**State.** Fixed.

**Found by** an independent test of [an earlier fix](old-machines-serve-beside-a-survivor.md).

**How it showed.** Two replicas are cut off, and their shard is recovered with the same catalog. Most of its members then die, and the cut heals. The old machines acknowledged 37 to 39 writes in 6 s, which the survivor never had.

**Cause.** A node served on through three tries of 2 s to have its catalog confirm the recovery, so that one slow answer would not leave it to an operator.

**First fix.** If the catalog has not answered within 0.1 s, the node halts for the rest of those tries (`confirm` in `catalog/rival.go`). That is kept only in memory, and ends with any answer of the catalog, or with the recovery's map.

**Its cost.** A sound node that hears of a recovery or a restore while its catalog is slow serves nobody until that answers. Meanwhile it [says that it has halted](halted-node-says-retired.md).

**What that left.** Up to two writes were still lost in each run, and the answer to one may come a second after the halt. To halt at once would not end that, as a write may come just before the handshake, and it would halt all nodes in each recovery and restore.
In the expected failure, the one lost write is acknowledged within 0.1 s of the cut's end. Until a handshake has told them, the old machines are a majority that can't know of the recovery.
Only a lease from the catalog would stop them in time, and the catalog would then be on every write's path.

**Fix.** A node serves only while it hears from half of the nodes, and [two lineages](../lineage.md#old-machines) hear nothing from each other. A recovered shard opens only after that has stopped them.
So a lease did it after all, but one from the other nodes, and not from the catalog. Old machines that are half [are left](old-disks-serve-after-recovery.md).

**Test.** `TestOldMachinesThatAreFewerThanHalfServeNothing` in `internal/verify/sim`.
