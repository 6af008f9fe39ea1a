# bad-lineage-shuts-a-shard

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** A program retried a saved id whose lineage had been damaged. From then on none of that client's writes to the shard was sent. Java, Python and TypeScript had it.

**Cause.** Each later write tried to cancel the id first, and the node refused that cancel as malformed.

**Fix.** A cancel that is malformed is treated as one that is forbidden: later writes go ahead, and the client never sends that write again. The retry still ends as unknown.

**Cost.** None.

**Test.** The case `damaged-lineage`.
