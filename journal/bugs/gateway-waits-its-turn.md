# gateway-waits-its-turn

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** A client that reaches the cluster only through a gateway or load balancer learns the nodes' own addresses. When its
connection breaks, it tries each of those, a second apart, before the one address that it was given and that works.
Zones hide this, as it takes turns among them. Without --zone, the wait is about a second for each node, up to 30 and more.

**Cause.** A broken connection made its address the last choice for 30 s, behind every one that was never tried.

**Fix.** Until an address from the map has been reached, every other dial goes to one that the program gave and the map lacks.

**Cost.** None.

**Test.** `TestAGatewayDoesNotWaitForEveryNodeThatIsOutOfReach` in `client`.
