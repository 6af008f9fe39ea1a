# wrong-names-outlast-a-cut

**State.** Open in part. Fixed for running nodes that have a link. A node that starts needs right names.

**Found by** [an independent test of regions and names](../runs/regions.md).

**How it showed.** The names of all nodes led to a wrong address. Writes went on over the links that were open, though `status` called the nodes down. After a cut of 2 s they stopped, until the names were mended. No answer was wrong.

**Cause.** Of a name, the latest answer counts (`base/byname`). A missing answer leaves the last one in place, but a wrong one replaces it.

**Fix.** A node remembers where each peer last passed the handshake of its dial (`peer/haunts.go`). If a dial by name fails, and the name no longer leads there, it tries that address next, with the whole handshake.
The name goes first, so a stranger on a reused address can't win against a distant node. Only the name's failure is reported.

**Cost.** If a peer has moved and its old address is silent, a failed dial ends 0.1 s and two round trips later. That stops once either node has reached the other at the new address.
Where a wrong name leads to silence, each dial first waits 2 s for it.

**Second fix.** `status` still called the nodes down, and after a cut the catalog stopped. Neither its calls nor etcd can say which node answered at an address. But a link can.
While one is open, both its ends are *held* in the process's book of names, and every dial of such a name tries the held address first (`byname/hold.go`). The node passes those on to its member's process each second.
An end counts only if the name has once led there, as it may be a proxy's. To keep the address after the link has ended was rejected: a stranger may get it, and would then win against a mended name for good.

Its cost: if a node has moved and its old link has yet to fail, a dial reaches the new address 0.25 s later, and etcd only once that link has ended or a newer one is open.

**What is left.** Nothing is remembered across a restart. And in a cluster of over nine, two nodes may have no link, so `status` on one still calls the other down while its name is wrong.

**Test.** `TestANodeWhoseNameIsWrongIsFoundWhereItWas` in `peer`. Two beside it guard the news of a crash. `TestStatusAndTheCatalogOutlastWrongNamesAndABlip` in `test/names`.
`test/known/wrong-names-outlast-a-cut` shows the restart, and is expected to fail.
