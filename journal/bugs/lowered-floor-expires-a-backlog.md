# lowered-floor-expires-a-backlog

**State.** Fixed for one disaster, and in format 10 for any number. No write was doubled.

**Found by** an independent test of [the floors' lineages](../outbox-floors.md#a-floor-keeps-its-lineage), minutes after they landed. The independent check of the promises met the first form too.

**How it showed.** All clocks were right, and no outbox was copied. A disaster dropped a device's last write to a shard, while the device queued 20 more offline. All 20 ended as `EXPIRED`, although none had ever been sent. That happened in two ways:

1. The outbox had been open during an earlier forced recovery, even one that lost nothing, and the disaster was an ordinary restore.
2. The disaster was one forced recovery, whose command was interrupted twice and run again.

**Cause.** Where the map had no date for the end of a floor's lineage, the owner lowered the floor all the way. The stream's earlier writes then passed for signs of the queued ones.
A restore keeps no dates of its source. Each round of a recovery takes the next generation, and only the first of a minute has a date.

The model had the same rule, and its random test only counts expired writes. It showed them rise by 8%, which we took for the price of stacked disasters.

**Fix.** A floor holds through a restore if it is from the restore's source, its lineage has a recovery, and it is not ahead of the restore (`Origins.Unclaimed`).
A recovery without a date of its own keeps that of the one before, unless that date lies in the future (`Map.Left`).

We first also demanded that the floor be later than the recovery. But the map knows that time only to a few minutes, and the backlog of the test still expired.

**Cost.** Below format 10, two forms of [fast-time-hides-a-sent-write](fast-time-hides-a-sent-write.md#what-is-left) are open again. Each needs fast clocks, three disasters and an old backup of the outbox.

**What is left below format 10** takes two disasters before the outbox next writes to the shard. The writes then end as `EXPIRED`, and are not sent.

- A floor falls to the start of a recovery's minute. If a recovery comes seconds after the floor and a second one follows, the writes of that minute pass for signs. That showed on real nodes.
- A floor that a cluster's first recovery has dropped falls to nothing at a later restore. That showed in the model.

**Fix in format 10.** [Exact dates in the map](../outbox-floors.md#exact-dates) end both, unless one of the recoveries or the backup was made before the upgrade.

**Test.** `TestAStreamThatRanThroughARecoveryKeepsItsFloorInARestore` and `TestTheRoundsOfOneRecoveryShareItsDate` in `engine/owner` fail without the fix. On real nodes, both of the finder's stories now apply all 20 writes.
`TestTwoDisastersExpireNoBacklog` plays the last two forms in the model, in both formats. `TestARestoredClusterKnowsTheDatesOfItsSource` in `test` asks real nodes after two recoveries and a restore.
