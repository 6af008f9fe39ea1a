# gateway-waits-its-turn

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** A client that reaches the cluster only through a gateway or load balancer learns the nodes' own addresses. When its
connection breaks, it tries each of those, a second apart, before the one address that it was given and that works.
Zones hide this, as it takes turns among them. Without --zone, the wait is about a second for each node, up to 30 and more.

**Cause**, by the lines of 1.0.0. a broken connection marks its node as troubled for 30 s (client/session/search.go:132), and `choose` (143) then prefers every address that was never tried, one a second (83), to the configured one that has always worked. With zones it is hidden, since the configured address has the zone "" to itself.

**Fix.** None has been tried yet.

**Test.** `test/known/gateway-waits-its-turn`, which is expected to fail.
