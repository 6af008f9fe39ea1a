# id-reused-on-another-shard

**State.** Open.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format, as long as a shard must serve while another is down.
S could send each id to all other shards, but it would have to do so before it answers, and so would wait whenever one of them is down.
A node could refuse a batch that has one id with two keys. That was not built: both writes apply exactly once today, so it would only break programs that work.

**Found by** the design of request ids, before 1.0.0.

**How it showed.** A client that sends one id with two keys, of different shards, has both applied. No library does that, unless its caller changes a saved write.

**Cause.** An id's record lives in the shard of its key, with the effect. No other shard knows of it.

**Fix.** The Go library seals an id with a hash of its key, and refuses it with another (`TestAnIDIsRefusedWithAnotherKey`). Nodes can't. A home shard for each id would make every write a transaction across two shards, which the requirements rule out.

These two histories are the same to shard T, in all its logs and packets:

1. The id applies in shard S, whose nodes then go down. The client sends it with a key of T, to a node that never saw the first.
2. S's nodes go down. The client sends a new id with that key to that node.

To tell them apart, T must ask another shard before each write, and wait whenever that is down. The requirements have the record "written in the same log entry as the effect", and moving "with the shard".
A lineage does not help, as only a client that breaks the rules does this. A true retry has the same key, and so is never doubled.

**Test.** `test/known/id-reused-on-another-shard`, which is expected to fail.
