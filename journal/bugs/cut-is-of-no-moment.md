# cut-is-of-no-moment

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** A client waits for the acknowledgement of a write, and only then sends its next, to another shard. Each owner stamps its
write with its own idea of cluster time, so the second can be logged before the first. A cut between the two stamps
restores the second write without the first, which is a state that the cluster was never in.
The only fault is that n3 stalls for half a second now and then, which is too short for a failover. PAUSE=0 leaves that out.

**Cause.** A cut is all entries with a shard time up to *T*, and each owner stamped its entries with its own node's time, as of when the entry was begun. Nothing carried a client's order from one shard to the next.

**Fix.** The id carries it (`owner/early.go`). An answer's `now` is no earlier than its write's time in the log, also through a node that forwards it. The libraries make no seq before a `now` that they have been told.
And no write is logged before its seq: it waits until the owner's time has got there, and joins no older entry. [The page on backups](../../docs/operators/backup.md#what-a-cut-holds) says what now holds, and between whom.

Three other ways were turned down. Logging such a write ahead, with no wait, would let any client push cluster time on. Holding every answer until all nodes' times have passed it costs each write the clocks' whole error.
And holding all answers while each cut is marked would stall all clients every two seconds, and do nothing for `--at`.

A client whose seqs come from a clock of its own that is slow tells the second owner nothing. Its order holds only to within the difference of the nodes' times.

**Cost.** A write whose seq is ahead of its owner's time waits. With the libraries that is at most the difference between two nodes. [A client on a fast clock of its own waits longer](cut-after-a-small-leap.md).

**Test.** `owner/early_test.go`, and `TestSeqIsAboveTheTimeOfEveryAnswer` in `client/session`.
