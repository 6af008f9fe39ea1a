# last-rebuild-drops-the-statements

**State.** Fixed.

**Found by** an independent test of ordinary faults in a fleet.

**How it showed.** One of nine nodes was dead, and the last of its shards was being rebuilt. Another voter of that shard rebooted, as `status` allowed. The shard stayed stopped, and `status` asked for `do-without`.

**Cause.** Only an owner reports a shard's voters. The reboot left the shard with none, and the balancer went by the placement, which no longer named the dead node. It listed that node as gone and changed the keepers, which erased the statements.

**Fix.** `Survey.Voters` says who votes, or that this is unknown. No node is listed as gone while any shard's voters are unknown, and [the keepers stay](../keepers-during-a-repair.md) while a node that is down may vote.

**Cost.** While some shard has no owner, a dead node is not listed as gone, so it still counts among the nodes of which half must tell the time.

**Test.** `TestMachinesRebootThroughoutARebuild` in `internal/verify/sim`, `TestNoNodeIsListedAsGoneWhileAShardsVotersAreUnknown` in `internal/control/balancer`, and `TestKeepersStayWhileANodeThatIsDownMayVote` in `internal/control/survey`.
