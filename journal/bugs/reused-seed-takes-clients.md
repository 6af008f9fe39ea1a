# reused-seed-takes-clients

**State.** Fixed.

**Found by** an independent test of the Go library's fixes.

**How it showed.** Go clients were given one node's address, and that machine went to another cluster. After some seconds offline they followed it, and hundreds of confirmed writes went there.

**Cause.** The fix of [learned-address-other-cluster](learned-address-other-cluster.md) took most of a program's addresses for the operator's word, and one of one is most.

**Fix.** An address that a map has listed is only a machine. Then over half of the map's nodes must name the other cluster too.
A name that leads to one machine can't be told from a gateway, so it still counts.

**Cost.** After a restore onto under half of the old addresses, a Go client that was given those must be started again.

**Test.** `TestANodeOfAnotherClusterGetsNoRequest` in `client`.
