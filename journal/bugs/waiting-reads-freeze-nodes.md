# waiting-reads-freeze-nodes

**State.** Fixed.

**Found by** an independent test of reads, after 1.0.0.

**How it showed.** Reads that wait for events freeze whole nodes, if they wait on one history of a record while another history of it is appended to.
For every single append, the owner's round walks through all the shard's waiting reads, and looks the record up and searches it for each.
Here one write token, inside all its limits, has 10,800 reads waiting on one large record of its own, and appends to that.
Another client's writes to other records then wait for seconds, and the nodes take each other for dead.

**Cause.** For each change in an entry, the owner walked through all the shard's waiting reads, and searched the head for each. That was at commit, where admission sees no cost.

**Fix.** Waiting reads are kept by history. An entry visits only those of the histories that it changes, once, and only if it wakes one. It reads no head for that. A read far past the end is not woken until its event comes.

**Cost.** None.

**Test.** `TestACommitVisitsOnlyReadersThatItWakes` in `owner`.
