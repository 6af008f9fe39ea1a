# stalled-reads-keep-owner

**State.** Fixed.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** One node's disk answers no reads, while its writes and syncs still end (as behind a controller with a write cache).
Only syncs count for "a stalled disk", so the node keeps its shards and says that it is ready. Every write to a record
whose head is not in memory gets UNKNOWN for as long as that lasts, though two sound replicas could serve it.

**Cause.** A node judged its disk by the log's syncs alone. Nothing timed reads, and a node that admitted no writes because a checkpoint was far behind still called itself ready.

**Fix.** The node times single reads of its disk (`node/disk.go`). Timing the owners' jobs would not do: a page of history may take a thousand reads on a sound disk, and a client could then cause failovers.
A node with a read that has hung for as long as a sync may, or that has been congested for as long, is not ready and calls itself slow (`core/stuck.go`). Its shards are then transferred.

It does not call itself unfit, as a node with stalled syncs does. Its log may be needed for a majority, and if all nodes are stuck, leases would lapse everywhere and stop what needs no disk.

**Cost.** Two atomic additions for each read of the disk. One read that takes over 1 s costs each of the node's shards two transfers, 10 s apart.
If all nodes are congested for over 1 s, all say that they are not ready.

**Test.** The stories in `internal/verify/sim/stuck_test.go`, and `TestOneHungReadShowsAmongManyThatEnd` in `internal/node`.
