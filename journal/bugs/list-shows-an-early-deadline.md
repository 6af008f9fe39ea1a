# list-shows-an-early-deadline

**State.** Fixed. No release has it.

**Found by** [an independent test](../runs/promises-1.2.0.md), on real nodes under faults.

**How it showed.** Just after an outage of 3 s, a list gave a record whose `expiresAt` was 3 s earlier than its write had been told. It was only shown so.

**Cause.** A query takes a shard's times with its proof, and reads the store afterwards. In between, the shard skipped the outage and applied the write, whose deadline counts from after the skip.

**Fix.** After reading, the node asks which shards have skipped time. Their records are read alone, as those are that may have expired.
We first refused the whole reply. But while a stopwatch stands still each entry skips, so lists could have got no answer for as long.

**Tests.** `TestRecordsOfAShardThatHasSkippedTimeAreReadAlone`, and the simulator's `TestAListNoticesThatItsShardHasSkippedTime`.
