# moving-load-overtakes-after-an-outage

**State.** Open.

**Found by** following up [moving-load-overtakes-a-quick-consumer](moving-load-overtakes-a-quick-consumer.md).

**How it shows.** All writes go to one key, and to another every 5 s, against the order of the shards. With `keep-log` at 120 s, all nodes are down for 110 s.
A new consumer from `oldest` at 2.2 times the writers' rate then gets `TRIMMED`: 2 of 2. Nothing is skipped in silence. One at 2.5 times caught up after an outage of 90 s, and one at 3 times after 60 s.

**Cause.** A shard's front comes from its log's ages, which leave out the time that the node was stopped. So the limit of a round is late by all such time within the log, and an idle shard may leap that far.

**Not built.** The earliest first entry of all a node's shards would give a true front. But a gap in the logs would then make empty rounds, while the stride doubles.
The round after the gap would be as long as the gap, which could overtake a consumer under an even load too.

**Test.** `test/known/moving-load-overtakes-after-an-outage` is expected to fail.
