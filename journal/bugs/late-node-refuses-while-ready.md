# late-node-refuses-while-ready

**State.** Fixed.

**Found by** an independent test of the fix of [late-node](late-node.md), which caused it.

**How it showed.** A node whose packets to its peers were 310 ms late refused every call, while `/readyz?traffic` gave 200. A load balancer would have kept its clients there.

**Cause.** Readiness knew nothing of the node's verdict on itself.

**Fix.** A node is not ready while it refuses all that it would forward, whether for its links or for its rounds (`Core.Ready`).

**Cost.** A node that gives way for its links is not ready for 4 s, and for as long as they are 0.3 s late. Whoever waits for all nodes to be ready waits for that too.
A client that knows only this node's address [is served meanwhile](late-node-refuses-a-lone-client.md).

**Test.** `TestANodeThatSendsClientsAwayIsNotReady` in the simulator.
