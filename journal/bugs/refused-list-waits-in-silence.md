# refused-list-waits-in-silence

**State.** Fixed.

**Found by** [an independent test](../runs/catalog.md).

**How it showed.** Two of a shard's three nodes were down. `waybill refused list` said nothing for 66 s, and then failed with "the shard has no owner at present". It listed no other shard.

**Cause.** It [leaves out a shard that is lost](gone-shard-hides-lost-follow-ups.md) only on every node's word, which a dead node does not give. It then waits for that shard as for a failover, and `eachShard` turns off the lines that would say so.

**Fix.** It gives a failover 4 s, prints the lists of the shards that have owners, and fails with the numbers of the others.

**What that missed.** It looked only once, so a shard that lost its owner just before or after that look still cost a minute and all the lists. A node reuses its last survey for a moment, which showed the dead node as an owner.
The test of real nodes met that once it also checked the other shards' lists. The verb now goes on looking while it asks, and begins again without any shard that it finds so.

**Test.** `TestTheListOfRefusedFollowUpsPassesOverADeadShard` in `test`, and `TestTheRefusedListPassesOverAShardThatDiesAfterItsLook` in `cmd/waybill`.
`TestTheRefusedListGivesADeadShardSecondsOnly` there holds the verb to 15 s, in virtual time.
