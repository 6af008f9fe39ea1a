# id-reused-on-another-shard

**State.** Open.

**Found by** the design of request ids, before 1.0.0.

**How it showed.** A client that sends one id with two keys, of different shards, has both applied. No library does that, unless its caller changes a saved write.

**Cause.** An id's record lives in the shard of its key, with the effect. No other shard knows of it.

**Fix.** The Go library seals an id with a hash of its key, and refuses it with another (`TestAnIDIsRefusedWithAnotherKey`). Nodes can't. A home shard for each id would make every write a transaction across two shards, which the brief's design rules out.

**Test.** `test/known/id-reused-on-another-shard`, which is expected to fail.
