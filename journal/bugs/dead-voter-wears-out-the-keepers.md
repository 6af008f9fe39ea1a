# dead-voter-wears-out-the-keepers

**State.** Fixed. It came with [the rule for when the keepers may change](../keepers-during-a-repair.md), and was never released.

**Found by** an independent test of that rule.

**How it showed.** One of seven nodes was dead and still voted. Three others got new disks, one at a time, and `status` counted 5, 4 and 3 of 7 keepers up.
After two disks a reboot stopped a shard, and after three a plain restart did. No write was lost.

**Cause.** A change of keepers was held back until they could no longer cover a reboot. But beside a silent node, a change is safe only while they still can.
So it fell due just when it became forbidden. The tests had tried only draining keepers, which still run and so still count towards a safe change.

**Fix.** `keepersWearOut` in `survey/keepers.go` counts the keepers that will never run again: replaced disks, and nodes that are drained, removed or gone.
Two of them make the change due. So does one, if a node that is down still has a replica and the next loss would forbid the change, as on seven or eight nodes.
The change still waits until every shard can make new statements, and `status` now warns from the moment at which it is due. The rules for which changes are safe are as they were.

**Cost.** The keepers change more often beside a dead voter, and a reboot that begins during such a change waits for the dead node, as in 1.4.0.
On nine nodes or more, one lost keeper stays on the list until the dead node has been rebuilt, so one failure fewer is covered than in 1.4.0.

**Test.** `TestKeepersFollowReplacedDisksBesideADeadVoter` in `internal/verify/sim`. `TestKeepersDoNotWearOutBesideADeadVoter`, `TestOneLostKeeperIsBorneWhileAnotherCouldBe` and `TestShardIsExposedWhileAChangeOfKeepersIsDue` in `internal/control/survey`.
