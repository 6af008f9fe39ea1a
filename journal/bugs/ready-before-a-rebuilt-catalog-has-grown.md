# ready-before-a-rebuilt-catalog-has-grown

**State.** Fixed.

**Found by** a search for the mistake of [ready-before-a-moved-catalog-has-grown](ready-before-a-moved-catalog-has-grown.md) elsewhere.

**How it showed.** Just after `catalog rebuild`, every `/readyz` gave 200. The operator replaced the disk of the node that had rebuilt it, and the catalog stayed down. It takes another rebuild. No data is lost.

**Cause.** A rebuilt catalog starts with one member, and gains the others over a few seconds. Readiness waits only for a node's own member to be replaced.

**Fix.** The node on which a catalog began is not ready until that has its votes, also after a restart (`catalog/ready.go`). A rebuild often runs on the only node that is left, so it waits only for nodes that run,
and `/readyz?traffic` does not wait at all. Readiness is now one of five levels (`cluster.Readiness`), and each reason says which it leaves.

Making every node wait for every vote was rejected: one member's repair would then turn all nodes unready at once.

**Cost.** The chart's probe asks `?traffic`, so a pod is Ready before its member votes. A node that runs and can never take its seat keeps the first one unready.

**Test.** `TestNodeThatRebuildsTheCatalogWaitsForTheVotesOfNodesThatRun` in `internal/control/catalog`.
