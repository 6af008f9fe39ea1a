# capped-feed-stalls-nodes

**State.** Open.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** A feed is kept at its newest million events: each write appends some, and trims as many. For every trim the
checkpoint walks all the events that it has gathered for the record, so its time grows with the square of the writes.
It then outlasts the store's buffers, and all three replicas' nodes refuse every write, to every shard, for minutes.
There is no fault. With CONTROL=1 the same writes have no trim.

**Cause**, by the lines of 1.0.0. internal/storage/store/drop.go:21. For each Drop, `slices.DeleteFunc` walks all events gathered so far for the record in this checkpoint,
so a checkpoint costs trims x events. All replicas do the same work. The tape meanwhile passes 3 x CheckpointSize (core/standing.go:73-74), and admission then takes nothing.
The late checkpoint makes the next one larger, so it runs away. A `delete` of a history is a Drop too. A write may hold 32 appends and 32 trims, so a hostile client needs far less.

**Fix.** None has been tried yet.

**Test.** `test/known/capped-feed-stalls-nodes`, which is expected to fail.
