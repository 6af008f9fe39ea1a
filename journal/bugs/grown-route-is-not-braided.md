# grown-route-is-not-braided

**State.** Fixed before any release had it.

**Found by** [an independent test](../runs/regions.md).

**How it showed.** Round trips between three regions went from 12, 20 and 25 ms to 30, 40 and 50 ms, and 0.5% of the packets were lost, as on a spare route.
At 8,000 writes a second no link took a second connection. The p99 was 6.8 s and the longest wait 11.6 s. A cluster that had started on those routes had a p99 of 148 ms.

**Cause.** A link took no more connections while its round trip was well over its least, which it took for a queue. The kernel remembers the least for 5 minutes.

**Fix.** That holds a full link back for only a second. A new connection then measures the route afresh. In two runs the p99 was 155 and 168 ms.

**Cost.** A real queue holds it back no longer either. It seldom did before, but [a route that is overloaded](thin-route-is-braided.md) may now carry still less.

**Test.** `TestALossyLinkIsBraidedAfterItsRouteHasGrown`, in `peer`.
