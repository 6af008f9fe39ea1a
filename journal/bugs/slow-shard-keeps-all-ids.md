# slow-shard-keeps-all-ids

**State.** Open, in Java, Python and TypeScript.

**Found by** an independent test of the libraries.

**How it shows.** Two nodes of five take a second for each sync. A hub makes 9,000 asynchronous writes to a shard that they share, and then one to a sound shard.
That took 1.3 to 6.2 s, while another client's write to the same key took under 0.1 s. Go's took under 10 ms.

**Cause,** by reading. A lane that answers late without failing may take all of the machine's 1,000 ids, and all of the room in a send.

**A fix to try.** Give a lane only a share of the ids, as `client/session/share.go` does, and serve the lanes that have nothing out first. [Two such rules](../slow-shard.md#batchers-and-outboxes) let more writes expire in the machine's random test.

**Test.** `test/known/slow-shard-keeps-all-ids`.
