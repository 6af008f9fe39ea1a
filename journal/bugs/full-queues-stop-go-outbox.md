# full-queues-stop-go-outbox

**State.** Open.

**Found by** an independent test of the clients, with [full-queue-stops-go-client](full-queue-stops-go-client.md). It is in 1.0.0 too.

**How it showed.** The shard of a feed had no majority. A Go outbox had a write with a follow-up for each of 16 shards whose queues were full, and sent nothing else. By the code, writes to doubted records in 16 shards do the same. Nothing is lost.

**Cause.** A write that has an id keeps its place among `MaxInFlight` until it has a result (`client/outbox/deliver.go`).

**Why it is open.** Two ways were weighed, and neither was built, as each buys time with safety.
If the write gave up its place, more than `MaxInFlight` could end as unknown, which [was a bug](reopened-outbox-passes-its-bound.md). A refusal speaks only of one copy.
If it were cancelled and queued again, it would need a new identity, and files that go back in time could no longer find its result.
A larger `MaxInFlight` takes as many more shards to fill.

**Test.** `test/known/full-queues-stop-go-outbox`, which is expected to fail.
