# drain-counts-dead-nodes

**State.** Fixed.

**Found by** an independent test of the operators' tools, after 1.0.0.

**How it showed.** A dead node was replaced, and stayed listed. A drain that left two live nodes for three replicas was accepted, never ended, and shrank the catalog to two members.

**Cause.** The check counted every listed node that was not draining.

**Fix.** It leaves out those that don't answer and have no shard placed on them.

**Cost.** A drain first surveys the nodes.

**Test.** `TestReplacedNodeDoesNotCountForADrain` in `internal/control/admin`.
