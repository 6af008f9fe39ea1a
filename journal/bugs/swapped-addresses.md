# swapped-addresses

**State.** Fixed.

**Found by** an independent test of maps, after 1.0.0.

**How it showed.** Two nodes come back each at the other's address, as when leases or containers' addresses are dealt out anew. The catalog is
up, so operations.md says only "start each with its new --listen". Each exits, as the map still has the other at its
address, and does so at every start. Their shards have no majority, so `node remove`, which the message advises, can't end.

**Cause**, by the lines of 1.0.0. internal/control/catalog/join.go:171. `enrol` refuses an address that the map gives to another name, even though this
very process holds that address, so that the other node can't be there.

**Fix.** A listed node may take an address that the map gives to another, once it has called that address and reached its own process. A new name is still refused there.

**Cost.** The map has both at one address until the second has started.

**Test.** `TestNodesSwapAddressesWhileTheCatalogWorks` in `internal/control/catalog`.
