# lost-claim-doubles-a-follow-up

**State.** Open. Version 1.1.0 does the same.

**Found by** [an independent test of the outboxes](../runs/outboxes.md).

**How it showed.** An outbox's file was copied. The original claimed an id for a write and sent it, and the write's follow-up was done in another shard.
A forced recovery then lost both the claim and the write. The copy sent the write under a new id, and the follow-up was done again.
The write itself is in its record once, but behind those that the original has made since.

**Cause.** The copy looks for the write only in its own shard, where nothing is left. It can't ask for a trace, as it does not know the id.

**Two histories.** Vans A and B have each queued an equal write, whose follow-up adds 40 to a counter in another shard. Both have their claims in the write's shard, and both files are backed up.

1. A sends its write, and the follow-up is done. A recovery loses the claim and the write. A's backup is put back. B was offline throughout.
2. The same, with A and B exchanged.

The files are the same in both, and so is the recovered shard. The target has the same total and the same mark, which sums up numbers and terms, and names no client.
A must not send in the first, and must in the second. So any rule either doubles a follow-up, or gives up a backlog that never left.

**Where that does not hold.** A follow-up that appends an event, or is refused, leaves its write's id in the target: in a note while outcomes are kept, and in the event.
There a fix is possible, and is not built. The target would have to say whether it has a note of any id of this stream above a floor. Its notes are by whole ids, so that needs a new format and a new look-up.
Every follow-up also leaves that id in the target's changes, for `keep-log`. In the test below, `waybill changes` shows the stream's name before the backup is opened.
So the two histories look the same only once the log has let go of it, which by default is after 48 hours.

**What was weighed.** A search could count any follow-up that has lost its write as a sign. That would end every offline device's backlog for that shard as expired.
It could be kept to writes that have follow-ups, and whose claims' shard was recovered too. But a recovery mostly takes many shards at once, so many scans that never left would be given up for each double.

**Meanwhile,** open no copy of a file that is from before a recovery. `waybill refused list` shows the follow-ups that have lost their writes.

**Test.** `test/known/lost-claim-doubles-a-follow-up`, which is expected to fail.
