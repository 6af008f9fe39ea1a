# recovery-takes-one-harmed-copy

**State.** Fixed.

**Found by** reading the design for mending [holes](../holes.md).

**How it showed.** Every copy of a shard had holes, but not the same ones. `shard recover --accept-loss` gave up the events that one copy lacked, though another had them.

**Cause.** A recovery revived a shard from one replica. Nodes had no way to ask each other for single events.

**Fix.** They [now have one](../holes.md#filling-in-single-events). If each missing event is in some copy, the shard mends itself, with no recovery. Otherwise the recovery lists and gives up only the events that no copy has.

**Cost.** One round trip for each hole. A node of 1.4.0 can't give single events.

**Test.** `TestCopiesWithDifferentHolesMendEachOther` and `TestARecoveryFillsTheSurvivorsHolesFromOtherCopies` on real nodes, and `remains_test.go` in `storage/store`.
