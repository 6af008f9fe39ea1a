# moving-load-overtakes-a-quick-consumer

**State.** Fixed.

**Found by** an independent test of [the fix for a hot shard](hot-shard-overtakes-a-quick-consumer.md).

**How it showed.** A steady 200 writes a second went to one key, and to another every 5 s. Six of six consumers from `oldest`, at 3 times that rate, got `TRIMMED` within 22 s.

**Cause.** A shard's goal was a stride after its own first entry of the round. One that had been idle leapt to its burst, however young. So the first round read most of the log in the order of the shards, and the oldest burst waited.

**Fix.** The replica that settles a start also tells how old an entry it would have given. That is the shard's front, which the cursor keeps, in version 4.
A shard's round ends at its first entry past the front plus all strides so far, if its goal has not ended it before.

**Not chosen.** One goal for all shards. Logs that are cut for room begin at different times, and the short ones would wait at their trimming.
Goals by the front alone: a gap in the logs would make empty rounds, and the stride would grow for nothing.

**Cost.** During the short rounds, one to three bytes more in the cursor for each shard.

**Left.** [The limit is late by the time that a node was stopped](moving-load-overtakes-after-an-outage.md).

**Test.** `TestAMovingLoadOvertakesNoConsumerThatIsTwiceAsFast`.
