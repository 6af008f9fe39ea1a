# id-outlives-its-window

**State.** Open.

**Found by** the simulator, in one of 6,000 fresh seeds.

**How it showed.** In seed 7700289 an id that was past its window was not rejected.

**Cause.** Not known yet. It may be [one-fast-clock-revives-old-ids](one-fast-clock-revives-old-ids.md).

**Fix.** None has been tried yet.

**Test.** `test/known/id-outlives-its-window`, which is expected to fail.
