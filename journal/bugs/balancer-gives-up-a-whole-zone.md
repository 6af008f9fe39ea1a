# balancer-gives-up-a-whole-zone

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Eight nodes ran in zones of three, three and two. The small zone went dark, and the balancer moved all its replicas into the other two, although the manual says that it never does.

**Cause.** The balancer replaced up to a quarter of the nodes, and knew nothing of zones.

**Fix.** It replaces no node of a zone in which none answers and several hold replicas (`darkZones` in `balancer/judge.go`). A zone's only node is replaced as before, and the manual now says so.

**Cost.** If both nodes of a small zone die before the first is rebuilt, an operator must run `remove-zone`.

**Test.** `TestSmallZoneThatGoesDarkKeepsItsReplicas` in `internal/control/balancer`.
