# stuck-node-keeps-its-batches

**State.** Fixed.

**Found by** a reading of the client port. It was shown with a backend that gives no answer, and not on a real node.

**How it showed.** A node whose rounds stood still answered each batch after a second, with `STILL_OPEN`. Libraries leave a node on `TIMED_OUT`, which a lone write gets. So asynchronous writes and outboxes stayed with it.

**Cause.** A batch is answered long before the port could tell a stuck node from a failover.

**Fix.** The port goes on watching a late batch. While one has been open for longer than a running node keeps any call, late writes get `TIMED_OUT`.
To leave a node on `STILL_OPEN` would instead have made every slow shard and every overload cost handshakes.

**Cost.** A goroutine for each late batch, until its writes are answered. Clients leave such a node after about 5 s.

**Test.** `TestAStuckNodeSendsBatchesElsewhere` in `internal/transport/server`.
