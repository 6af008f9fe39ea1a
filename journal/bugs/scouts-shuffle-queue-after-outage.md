# scouts-shuffle-queue-after-outage

**State.** Fixed. No release has it.

**Found by** an independent test of a fix for [many-dead-shards-stop-sqlite-outbox](many-dead-shards-stop-sqlite-outbox.md), which caused it.

**How it showed.** No shard served for 16 s, while the outboxes of Java, Python and TypeScript queued ten writes to ten shards. Afterwards these went out in another order.

**Cause.** The next to go was that of whichever look-up was answered first.

**Fix.** The fix is undone.

**Cost.** A live write waits 4 s for each dead shard again.

**Test.** None, as the code is gone.
