# dead-home-stops-healthy-shards

**State.** Fixed in [format 10](../format-10.md). A cluster in format 9 has the bug until its upgrade is finalized.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** A shard lost its majority while its writes held locks in a healthy one. A follow-up for one of those records stopped all later follow-ups between two healthy shards.

**Cause.** A target did its line in order, and stopped at a locked record.

**Fix.** The target keeps a follow-up behind its lock, and goes on. It applies once the record is free. A node of format 9 would not find such a follow-up. [The journal](../locks-by-evidence.md#follow-ups-and-locks) has the two ways without a format that we rejected. In any format, `waybill status` now names the shards of such locks.

**Cost.** A follow-up that meets a lock is logged twice. A shard keeps 1 MiB of those follow-ups, and one record half of that, which is about 4,000 small ones. Beyond that the line waits as before.

**Test.** `TestAFollowUpWaitsBehindALockAndItsLineGoesOn` in `owner`, and `TestSeedsWithParts` in the simulator. The script that first showed it on real nodes passes in format 10.
