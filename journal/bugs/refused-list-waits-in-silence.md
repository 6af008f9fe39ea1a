# refused-list-waits-in-silence

**State.** Fixed.

**Found by** [an independent test](../runs/catalog.md).

**How it showed.** Two of a shard's three nodes were down. `waybill refused list` said nothing for 66 s, and then failed with "the shard has no owner at present". It listed no other shard.

**Cause.** It [leaves out a shard that is lost](gone-shard-hides-lost-follow-ups.md) only on every node's word, which a dead node does not give. It then waits for that shard as for a failover, and `eachShard` turns off the lines that would say so.

**Fix.** It gives a failover 4 s, prints the lists of the shards that have owners, and fails with the numbers of the others.

**Test.** `TestTheListOfRefusedFollowUpsPassesOverADeadShard` in `test`.
