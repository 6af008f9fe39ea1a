# restore-forgets-a-tie

**State.** Open.

**Found by** an independent test of the fixes for ties, which had missed it.

**How it showed.** After an outage, two nodes of three started, one on a slow clock, and a record got 80 s to live. The third returned, the time jumped, and the record rightly lived on. A restore of a later backup erased it 55 s early.

**Cause.** Only each node's own log has the jump that such deadlines make up for (`clock.Saved`). No backup has it. Outcomes probably go early in the same way.

**Fix.** None has been tried yet. The manifest could carry the jump, as it does how far the time is ahead.

**Test.** `test/known/restore-forgets-a-tie`, which is expected to fail.
