# capped-feed-stalls-nodes

**State.** Fixed.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** A feed is kept at its newest million events: each write appends some, and trims as many. For every trim the
checkpoint walks all the events that it has gathered for the record, so its time grows with the square of the writes.
It then outlasts the store's buffers, and all three replicas' nodes refuse every write, to every shard, for minutes.
There is no fault.

**Cause.** For each trim or deletion, the checkpoint walked all the events that it had gathered for the record, so it cost trims times events.
A node admits nothing once three checkpoints' worth is buffered, and all replicas do the same work. A late checkpoint made the next one larger.

**Fix.** The drops are only noted, and applied in one backward pass after the record's last write (`store/drop.go`). The events of a record with
several histories were put in order by a stable sort in place, which grows faster than they do, and now go through the checkpoint's radix sort.
A node that is that far behind also [gives up its shards](stalled-reads-keep-owner.md).

**Cost.** A checkpoint holds the trimmed events of one record until that record ends, as it would if they were not trimmed.

**Test.** `TestTrimsDoNotWalkTheGatheredEvents` in `internal/storage/store`. The model test and the simulator check what is kept.
