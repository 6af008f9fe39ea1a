# many-reads-stall-typescript-client

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A Node program read 1,000 records with `Promise.all` from an idle, secured cluster. About 900 failed after 30 s, and a write beside them was not sent.

**Cause.** Each open call had a connection of its own, and a token may have 16. Each refusal made the library leave the node, with the connections that worked. Java and Python did the same for each thread.

**Fix.** Reads, look-ups and cancels wait in one line for each attempt. It has 64 places, and 6 once a node has refused a connection. Writes and the outbox don't wait in it.

**Cost.** A client that was refused once keeps to 6 for good, which on a long link is fewer reads a second. An attempt at a dead shard keeps its place for 4 s, so more such reads than places delay the other reads.

**Test.** The conformance case `many-reads`.
