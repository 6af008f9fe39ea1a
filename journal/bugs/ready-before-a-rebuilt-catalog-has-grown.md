# ready-before-a-rebuilt-catalog-has-grown

**State.** Open.

**Found by** a search for the mistake of [ready-before-a-moved-catalog-has-grown](ready-before-a-moved-catalog-has-grown.md) elsewhere.

**How it showed.** Just after `catalog rebuild`, every `/readyz` gave 200. The operator replaced the disk of the node that had rebuilt it, and the catalog stayed down. It takes another rebuild. No data is lost.

**Cause.** A rebuilt catalog starts with one member, and gains the others over a few seconds. Readiness waits only for a node's own member to be replaced.

**Fix.** None. The wait that follows a move was not used here: a rebuild often runs on the only node that is left, which a load balancer would then drop. Wait for `settled`, or for `status` to be healthy.

**Test.** `test/known/ready-before-a-rebuilt-catalog-has-grown`, which is expected to fail.
