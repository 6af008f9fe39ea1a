# trails-slow-a-sound-failover

**State.** Fixed in part. It came with [format 10](../format-10.md). No answer is wrong.

**Found by** an independent test of the core.

**How it showed.** One shard had lost its majority. Writes with 16 parts in a second shard each had a follow-up for the first. The second shard's owner was then killed.
A plain write to it waited 3.8 s after 40,000 such writes, and 12 s after 120,000. In 1.4.0 it waited 0.01 s.

**Cause.** Each part leaves [a trail](../locks-by-evidence.md#the-order-of-follow-ups-across-homes) for each follow-up of its write, until that has been delivered. Only the homes' queues bounded the trails, and a new owner reads them all before it serves.

**Fix.** A shard keeps at most 65,536 trails for the follow-ups to any one shard. A part that would add one gets `LOCKED`. Writes without parts, or without a follow-up for that shard, go on.

We did not let plain writes pass before the trails are read. Writes of outboxes and writes with follow-ups would still have waited, and those are the main job.

**Cost.** While a shard is away, writes with many parts and a follow-up for it are turned away sooner. The trails of a home that has died with a backlog count too.

**What is left.** The bound is for each shard that is away, and that many trails take about 0.4 s to read. So a failover can pass its usual 0.5 s, and would pass 10 s with some 25 shards away and a full backlog for each. No test shows that.

**Test.** `TestTheTrailsForOneShardHaveABound` in `internal/engine/owner`. The story that showed the bug can no longer make its writes apply.
