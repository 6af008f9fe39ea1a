# refill-waits-for-an-unrelated-node

**State.** Fixed.

**Found by** an independent test of ordinary faults in a fleet.

**How it showed.** Of nine nodes one was dead, and another was being refilled on an empty disk. A third rebooted, as `status` allowed. A shard that the dead node had never held stayed stopped, and waited for it.

**Cause.** The lost voter may have been the only other one to know of a move, so the rebooted replica asked every node. The line `keepers` of `status` only counted keepers.

**Fix.** [A statement about the replaced disk](../keepers-during-a-repair.md#a-statement-about-a-replaced-disk) shows that there was no such move. The line `keepers` now warns unless the statements that each shard needs have been made, and are held by enough keepers.

**Cost.** A link to a node that has changed its disk opens one round trip later. The dead node and the replaced disk both count as keepers that are down, so this needs about seven nodes. On fewer, `status` warns.

**Test.** `partial_statements_test.go` and `TestMachinesRebootThroughoutARefillBesideADeadOne` in `internal/verify/sim`, and three planted bugs.
