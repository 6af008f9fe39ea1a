# replaced-nodes-block-restart

**State.** Fixed.

**Found by** an independent test of maps, after 1.0.0.

**How it showed.** Three machines die one by one, and each is replaced by a new node. operations.md says to do "nothing" for a node that
is gone for good, so they stay listed, holding nothing. Then the three live nodes are stopped and started, as in a
loss of power. Every replica and the whole catalog are up, but cluster time wants over half of all *listed* nodes.
So nothing is ever served again, and the way out, `node remove`, needs the catalog, which waits for the time.

**Cause**, by the lines of 1.0.0. internal/engine/clock/clock.go:165 wants over half of `layout.Nodes` (core/standing.go:96), which counts replaced and
drained nodes. Without the time the disk is never trusted (standing.go:122), so no catalog member runs (catalog/seat.go:97),
and admin/look.go:60 calls no node empty while a shard lacks an owner.

**Fix.** The balancer marks a node in the map as gone once it holds nothing, and has been silent for `--replace-after` or is drained and silent. Cluster time does not count such nodes.
We could have left out every silent node that holds nothing, with no mark. But one that is only cut off looks the same, and a minority of clocks could then set the time.
The catalog [no longer waits for the time](moved-nodes-block-cold-start.md), so the mark can also be made after the stop, and in a cluster that 1.0.0 has left in this state.

**Cost.** An edit of the map when a node goes or returns. If half of all nodes died without being marked, the start waits for `--replace-after`. 1.0.0 ignores the mark.

**Test.** `TestNodesThatAreGoneDoNotBlockAStartOfAll` in `internal/control/admin`, and `TestOnlyASilentNodeThatHoldsNothingIsGone` in `internal/control/balancer`.
