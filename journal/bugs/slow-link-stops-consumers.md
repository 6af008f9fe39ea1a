# slow-link-stops-consumers

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** Over a link of 160 kbit/s, consumers in Java, Python and TypeScript got no change of a backlog, and no error.
Those that asked a node which could not reach some owners got nothing of their shards for as long as that lasted, though other nodes could.

**Cause.** A node ends a page after 30 s, and the libraries asked for one of the same size again. A page that lists shards as `stuck` is an answer, so they never left its node.

**Fix.** Each attempt without an answer quarters the size, down to 16 KiB, and each quick page with more behind it doubles it again. Nodes [go round a cut link](consumer-stays-behind-a-cut-link.md) themselves: to leave one [did harm](consumer-drags-client-to-silent-nodes.md).

**Cost.** The first few pages after any outage are small.

**Test.** The conformance case `changes-over-a-slow-link`.
