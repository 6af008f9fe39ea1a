# moved-nodes-block-cold-start

**State.** Fixed.

**Found by** an independent test of the operators' tools, after 1.0.0.

**How it showed.** All six nodes stop. The catalog's three return where they were, and the others at new addresses. Nothing ever serves.

**Cause.** A circle. A node at a new address waits for the catalog, whose members waited for their disks to be trusted, which takes cluster time, which takes over half of all nodes.

**Fix.** A member starts after 4 s without cluster time, unless something tells against its disk (`core.MayJoinCatalog`).

**Cost.** A member whose disk was put back with no sign may run before any peer has spoken. If the members' disks are suspect too, as copies are, it still takes `catalog rebuild`.

**Test.** `TestHalfTheNodesHaveNewAddressesAfterAStopOfAll` in `internal/control/admin`.
