# ready-before-a-moved-catalog-has-grown

**State.** Fixed. 1.0.0 has it. [After `catalog rebuild`](ready-before-a-rebuilt-catalog-has-grown.md) there was the same gap.

**Found by** an independent test of the core.

**How it showed.** All nodes started at new addresses, and every `/readyz` gave 200. The operator replaced the disk of the node that had moved the catalog, which then stayed down until `catalog rebuild`. No data was lost, and the shards served.

**Cause.** A moved catalog starts again with one member, and gains the others over a few seconds. Readiness waited only for a node's own member to be replaced.

**Fix.** The node that moves the catalog is not ready until that has its votes (`catalog/ready.go`). The other nodes don't wait, so a load balancer keeps them.

**Cost.** That node is ready a few seconds later. It serves meanwhile.

**Test.** `TestNodeThatMovesTheCatalogWaitsForItsVotes` in `internal/control/catalog`.
