# hot-shard-test-excuses-a-stall

**State.** Fixed.

**Found by** an independent check of the test that had replaced the script for [a hot shard](hot-shard-overtakes-a-quick-consumer.md).

**How it showed.** With that fix undone, `TestAQuickConsumerCatchesUpWithAHotShard` passed if its process was stopped for 3 s before the consumer began.

**Cause.** It excused `TRIMMED` once any writer had been 2 s late, at any time.

**Fix.** It has the script's rule again: only a consumer that was measured at no more than twice the writers' rate is excused. It also fails for a write's error, and for a consumer that misses a shard or gets under half of the log.

**Test.** With the fix undone and the same stop, it now fails. `TestAHotShardOvertakesNoConsumerThatIsTwiceAsFast` has no clock, and excuses nothing.
