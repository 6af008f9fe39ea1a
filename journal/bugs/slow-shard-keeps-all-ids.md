# slow-shard-keeps-all-ids

**State.** Fixed for a shard with a backlog of over 64 writes. It was in Java, Python and TypeScript, and in all four outboxes.

**Found by** an independent test of the libraries.

**How it showed.** Two nodes of five took a second for each sync. A hub made 9,000 asynchronous writes to a shard that they shared, and then one to a sound shard.
That took 1.3 to 6.2 s, while another client's write to the same key took under 0.1 s. Go's took under 10 ms.

**Cause.** A lane that answered late without failing took all of the machine's 1,000 ids, and all of the room in a send. Its writes were the oldest, so it got each place that it freed.

**Fix.** A lane with a backlog is late once its call has been out for 0.5 s, and until a call of its own is quicker. Late lanes go in batches of their own, and get three of the four calls at most.
The other lanes may pass the limit on ids by what the late ones hold, up to half of the limit. [The design](../slow-shard.md#batchers-and-outboxes) has what else was tried.

The first version gave no such room beside a lane whose last call had failed. But a node answers `UNKNOWN` for what is undecided after a second, and the sound shard's write then still took up to 0.8 s.

**Cost.** Half as many ids again can be out while a shard is late, and a disaster at that moment can expire them. A link on which every call takes over 0.5 s has three calls for its backlogs, and not four.

**What is left.** A batch is answered as a whole. So a write waits for a slow shard's write that shares its batch, if that shard's lane is short or has not yet been found late.

**Test.** The stories `late-shard` and `late-shard-undecided`, which all four machines replay, and `TestLateLanesNeverDoubleLoseOrReorder` in `client/outbox/internal/machine`.
