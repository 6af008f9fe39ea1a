# full-queue-stops-go-client

**State.** Fixed. [Its like in an outbox](full-queues-stop-go-outbox.md) is open.

**Found by** an independent test of the clients. It is in 1.0.0 too.

**How it showed.** The shard of a feed had no majority, and a source shard's queue of follow-ups filled. A Go client with 256 writes open to that source sent nothing to any shard, not even a read.

**Cause.** The write that got `QUEUE_FULL`, and those behind it, kept their places.

**Fix and cost.** As for [one-doubted-record-stops-a-hub](one-doubted-record-stops-a-hub.md).

**Test.** `TestCallsWhoseRefusalsLastLeavePlacesForOthers` in `client`.
