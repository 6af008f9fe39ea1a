# wrong-names-outlast-a-cut

**State.** Open.

**Found by** [an independent test of regions and names](../runs/regions.md).

**How it showed.** The names of all nodes led to a wrong address. Writes went on over the links that were open, though `status` called the nodes down. After a cut of 2 s they stopped, until the names were mended. No answer was wrong.

**Cause.** Of a name, the latest answer counts (`base/byname`). A missing answer leaves the last one in place, but a wrong one replaces it.

**Fix.** None yet. A node could go back to the address at which a peer last passed its handshake. Links, the catalog's calls and etcd each dial for themselves, and only the first can say who answered.
To race that address with the name's would let a stranger on a reused one win against a distant node each time. To try it afterwards adds a dial's time-out to each failure after a pod has moved, and failover goes by those failures.

**Test.** `test/known/wrong-names-outlast-a-cut` is expected to fail.
