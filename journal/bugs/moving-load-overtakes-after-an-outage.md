# moving-load-overtakes-after-an-outage

**State.** Open.

**Found by** following up [moving-load-overtakes-a-quick-consumer](moving-load-overtakes-a-quick-consumer.md).

**How it shows.** All writes go to one key, and to another every 5 s, against the order of the shards. With `keep-log` at 120 s, all nodes are down for 110 s.
A new consumer from `oldest` at 2.2 times the writers' rate then gets `TRIMMED`: 2 of 2. Nothing is skipped in silence. One at 2.5 times caught up after an outage of 90 s, and one at 3 times after 60 s.

**Cause.** A shard's front comes from its log's ages, which leave out the time that the node was stopped. So the limit of a round is late by all such time within the log, and an idle shard may leap that far.

**Tried.** In [this patch](../runs/fronts-by-first-entries.patch), an entry that is older than its shard's front moves all fronts back to its time. It ran in the model of the rounds, and not on real nodes.
Of 24 cases, with a moving or an even load and an outage early or late in the log, today's code fails 3: the moving load with a late outage.
The patch mends those, and fails 15 others, 6 of them under an even load. The gap of an early outage makes empty rounds while the stride doubles, so the round after it is too long. It was not kept.

**Test.** `test/known/moving-load-overtakes-after-an-outage` is expected to fail.
