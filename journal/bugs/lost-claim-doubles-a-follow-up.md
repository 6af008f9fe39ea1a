# lost-claim-doubles-a-follow-up

**State.** Open. Version 1.1.0 does the same.

**Found by** [an independent test of the outboxes](../runs/outboxes.md).

**How it showed.** An outbox's file was copied. The original claimed an id for a write and sent it, and the write's follow-up was done in another shard.
A forced recovery then lost both the claim and the write. The copy sent the write under a new id, and the follow-up was done again.
The write itself is in its record once, but behind those that the original has made since.

**Cause.** The copy looks for the write only in its own shard, where nothing is left. It can't ask for a trace, as it does not know the id.

**What was weighed.** A search could count any follow-up that has lost its write as a sign. That would end every offline device's backlog for that shard as expired.
An exact fix needs the follow-up's target to say whether it has done any of this stream's since a time. Its notes are by whole ids, so it can't yet.

**Meanwhile,** open no copy of a file that is from before a recovery. `waybill refused list` shows the follow-ups that have lost their writes.

**Test.** `test/known/lost-claim-doubles-a-follow-up`, which is expected to fail.
