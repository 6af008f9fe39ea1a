# wrong-names-outlast-a-cut

**State.** Fixed for the links, and so for reads and writes. `status` and the catalog still go by names alone.

**Found by** [an independent test of regions and names](../runs/regions.md).

**How it showed.** The names of all nodes led to a wrong address. Writes went on over the links that were open, though `status` called the nodes down. After a cut of 2 s they stopped, until the names were mended. No answer was wrong.

**Cause.** Of a name, the latest answer counts (`base/byname`). A missing answer leaves the last one in place, but a wrong one replaces it.

**Fix.** A node remembers where each peer last passed the handshake of its dial (`peer/haunts.go`). If a dial by name fails, and the name no longer leads there, it tries that address next, with the whole handshake.
The name goes first, so a stranger on a reused address can't win against a distant node. Only the name's failure is reported.

**Cost.** If a peer has moved and its old address is silent, a failed dial ends 0.1 s and two round trips later. That stops once either node has reached the other at the new address.
Where a wrong name leads to silence, each dial first waits 2 s for it.

**What is left.** While names are wrong, `status` calls the nodes down, and after a cut the catalog is down. Neither its calls nor etcd can say which node answered at an address.
A node that has never dialed a peer has no address for it: it uses the link that the peer dials, and can send it no copy. Nothing is remembered across a restart.

**Test.** `TestANodeWhoseNameIsWrongIsFoundWhereItWas` in `peer`. Two beside it guard the news of a crash.
