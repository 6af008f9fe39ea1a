# full-queues-stop-go-outbox

**State.** Fixed.

**Found by** an independent test of the clients, with [full-queue-stops-go-client](full-queue-stops-go-client.md). It is in 1.0.0 too.

**How it showed.** The shard of a feed had no majority. A Go outbox had a write with a follow-up for each of 16 shards whose queues were full, and sent nothing else. By the code, writes to doubted records in 16 shards do the same. Nothing is lost.

**Cause.** A write that had an id kept its place among `MaxInFlight` until it had a result. If it gave that up, more than so many could end as unknown, which [was a bug](reopened-outbox-passes-its-bound.md).

**Fix.** The ids of a shard that a node calls stuck no longer count, and that shard gets no more.

**Cost.** They add to those that can end as `EXPIRED`.

**It still showed,** in 4 of 7 runs of its script, for another reason. The writes were large, so most needed a claim, and the stream's record was on a shard that had died too.
A node holds such a claim for 4 s, and it took all the room meanwhile. So the plain write was saved without an id, and then waited for that shard [for good](many-dead-shards-stop-sqlite-outbox.md).
A claim that is a second late no longer counts against a put, in all four libraries. Up to twice the limit of ids may then be unanswered.

**Test.** The conformance case `outbox-full-queues`, and the outbox's stories `stuck-shard` and `late-claim`.
