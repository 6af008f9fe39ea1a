# removal-ends-the-keepers-too-soon

**State.** Fixed.

**Found by** an independent test of ordinary faults in a fleet.

**How it showed.** One of five nodes was dead, and an operator removed it. The cluster had no keepers from that moment, so a reboot during the rebuild stopped shards.

**Cause.** The keepers were chosen among the nodes that are not draining, and four are too few.

**Fix.** Where too few nodes stay, a draining one counts for as long as it may vote (`wantedKeepers` in `cluster/keepers.go`). That also covers a death during the drain of a running node.

**Cost.** None.

**Test.** `TestMachinesRebootThroughoutARemoval` in `internal/verify/sim`, and `TestDrainingNodeStaysOneOfFiveKeepersWhileItVotes` in `internal/control/survey`.
