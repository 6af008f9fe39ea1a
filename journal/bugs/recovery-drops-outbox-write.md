# recovery-drops-outbox-write

**State.** Fixed in 1.1.0. Batches opened it again, and it is fixed anew.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** The outbox says that ErrExpired takes a device that stays away for longer than outcomes are kept. But it gives a write
an id as soon as any node tells the time, also while the write's shard has no owner. After a forced recovery each such
id is LOST, even one that was made after the recovery, while the shard waited for its fence. So every outbox that uses
the shard in the outage gives up one write as unknown, although no owner can ever have seen it.
Here the write is queued when `shard recover --accept-loss` has already given the shard its new replicas.

**Cause.** The outbox made an id as soon as any node told the time. A forced recovery must call every id lost up to its fence, since a client with a fast clock may have had one of those decided on the lost disks.
We took it that only the client could avoid that.

**Fix.** The outbox first makes a look-up at the shard's owner, and makes an id only once that has answered. A write that is queued in the outage thus has no id until the shard serves again.
One that was in flight at the loss still ends as `ErrExpired`, as does a plain `Write` that is issued in the outage: nobody knows what became of those.

That took a round trip for each write, so [it is gone](../outbox-claims.md). In its place:

- An id with the lineage of the recovery is `NEVER_ARRIVED` below the fence, so its write gets another. That mends the writes that are queued while the shard waits for its fence.
- A node's greeting lists the shards that it has found dead, and a shard that has refused a write gets no more ids.

That left a gap. A node finds a shard dead some 4 s after the first request for it, and an outbox that was greeted before then gave the shard a batch of ids, which ended as `LOST`.
The owner now [traces such ids](../outbox-gaps.md#a-lost-id-may-have-left-no-trace), and their writes get new ones.

**Test.** `TestALostIDNeverArrivedOnlyIfNoFollowUpMayBeItsOwn` in `engine/owner`, the conformance case `outbox-garbled-then-recovered`, and `TestAWriteGetsNoIDWhileItsShardIsKnownNotToServe` in `client/outbox`.
