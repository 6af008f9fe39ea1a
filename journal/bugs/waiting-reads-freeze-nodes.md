# waiting-reads-freeze-nodes

**State.** Open.

**Found by** an independent test of reads, after 1.0.0.

**How it showed.** Reads that wait for events freeze whole nodes, if they wait on one history of a record while another history of it is appended to.
For every single append, the owner's round walks through all the shard's waiting reads, and looks the record up and searches it for each.
Here one write token, inside all its limits, has 10,800 reads waiting on one large record of its own, and appends to that.
Another client's writes to other records then wait for seconds, and the nodes take each other for dead.

**Cause**, by the lines of 1.0.0. owner/heads.go:176-182 calls `wake` once for EACH change in an entry. owner/readers.go:77-102 then walks every waiting read of the shard, and for each whose
field differs from the one before does `o.head(key)` (two hashes, a prefetch of the whole head) and `HistoryOf` (a linear search). Readers that are not woken stay,
so the cost is changes × readers × head size, inside one round, at commit, where admission does not see it. Rounds are shared, so every shard and the heartbeats stop.

**Fix.** None has been tried yet.

**Test.** `test/known/waiting-reads-freeze-nodes`, which is expected to fail.
