# recovery-drops-outbox-write

**State.** Fixed in 1.1.0, and open again in part, as the price of batches.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** The outbox says that ErrExpired takes a device that stays away for longer than outcomes are kept. But it gives a write
an id as soon as any node tells the time, also while the write's shard has no owner. After a forced recovery each such
id is LOST, even one that was made after the recovery, while the shard waited for its fence. So every outbox that uses
the shard in the outage gives up one write as unknown, although no owner can ever have seen it.
Here the write is queued when `shard recover --accept-loss` has already given the shard its new replicas.

**Cause.** The outbox made an id as soon as any node told the time. A forced recovery must call every id lost up to its fence, since a client with a fast clock may have had one of those decided on the lost disks.
The survivor can't tell that id from one that an exact clock made later, so only the client can avoid it.

**Fix.** The outbox first makes a look-up at the shard's owner, and makes an id only once that has answered. A write that is queued in the outage thus has no id until the shard serves again.
One that was in flight at the loss still ends as `ErrExpired`, as does a plain `Write` that is issued in the outage: nobody knows what became of those.

That took a round trip for each write, so [it is gone](../outbox-claims.md). In its place:

- An id with the lineage of the recovery is `NEVER_ARRIVED` below the fence, so its write gets another. That mends the writes that are queued while the shard waits for its fence.
- A node's greeting lists the shards that it has found dead, and a shard that has refused a write gets no more ids.

**What is left.** A node finds a shard dead some 4 s after the first request for it. An outbox that was greeted before then, and has stayed in touch, gives the shard one batch of ids. Those end as `LOST`, unapplied.

**Test.** `TestAWriteGetsNoIDWhileItsShardIsKnownNotToServe` in `client/outbox`, and `test/known/recovery-drops-outbox-write`, which is expected to fail.
