# new-id-waits-for-a-dead-shard

**State.** Fixed. A wait behind plain writes [was mended later](new-id-waits-for-a-plain-write.md).

**Found by** an independent test of the libraries. It came with [the rule of order](../order-of-calls.md), and was never released.

**How it showed.** Asynchronous writes waited for a dead shard. A call for an id for a sound shard then waited until its deadline, in all four libraries. In three, that shard's later writes waited with it.

**Cause.** The call waited for every earlier write without an id, and a stuck shard's writes get none.

**Fix.** Go's writes all have one identity, so only their seqs tell their order after a restart. The call now gives the writes of stuck lanes their ids, oldest first. It waits for each `save` before the next, so that a failed one still takes the later writes with it as not sent.

In the other three, the call no longer waits for the asynchronous writes of other shards. A retry with a part in such a shard still does. Those writes have an identity of their own, and a program learns their ids only at a close,
after which it must go on in the order of the calls. So between an asynchronous write's id and a plain one, the first call in the running program now says which is earlier, and not the seq.

| Weighed | Why not |
|---|---|
| Only let the call pass stuck writes | They get higher seqs later. After a restart, a write with a part in their shard then passes them. |
| Have the caller name its parts | Programs that name none would keep either the wait or the wrong order. |
| Have the three machines give ids to a stuck lane | They rely on a lane's ids expiring together. |

**Cost.** In Go, ids that are given in this way age during the outage. If it outlasts the window, or ends in a forced recovery, those writes end without being applied, and one that is given up is unknown instead of not sent.
In the other three, a program that sorts the ids of both kinds together by seq, and not by its calls, can get a wrong order, as in 1.4.0.

**Tests.** `TestTakingAnIDWaitsForNoDeadShard` and `TestAFailedSaveEndsTheWritesThatATakenIDWaitsFor` in `client`. The cases `id-beside-a-stuck-shard` and `parts-id-ahead-of-an-async-id` in `clients/conformance`.
