# follow-ups-of-a-part-cross

**State.** Fixed in [format 10](../format-10.md). A cluster in format 9 has the bug until its upgrade is finalized.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** A parcel was a part of two writes, whose keys were two vans. The second write's follow-up deleted an entry of a list before the first one's had made it, so the parcel stayed in the wrong van's list.

**Cause.** Follow-ups are queued in the shard of their write's key, and lines from different shards have no order among them.

**Fix.** The parcel's shard remembers each such follow-up until it is done. A later write to the parcel from another home waits meanwhile, if it has a follow-up for the same key. See [the journal](../locks-by-evidence.md#the-order-of-follow-ups-across-homes).

**Cost.** Such a later write gets `LOCKED` for as long as the earlier follow-up can't be delivered, or [neither its home nor its target](delivered-follow-up-blocks-a-record.md) can say that it was. A write with both parts and follow-ups logs a private record for each pair of them, and every queued follow-up takes 8 bytes more.

**Test.** `TestAWriteWaitsForTheFollowUpOfAnEarlierOneFromAnotherHome` in `owner`, and `TestSeedsWithParts` in the simulator, with two planted bugs. The script that first showed it on real nodes passes in format 10.
