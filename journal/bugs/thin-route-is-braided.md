# thin-route-is-braided

**State.** Open.

**Found by** [an independent test](../runs/regions.md), which has the figures.

**How it showed.** Routes between regions carried less than the load needed. The nodes added 10 to 59 connections each, and in six runs of six applied fewer writes than with one connection, by 2% to 30%.
Under a load that fitted, they added up to 11 each, and we saw no harm. Other traffic on such a route would get a smaller share.

**Cause.** A full queue drops packets, so the link is [braided](../lossy-links.md). It should then see the queue in its round trips. But a new connection takes the queue for its distance, and a short queue hardly shows.

**Fix.** None yet. A link could keep new connections only if it carries more with them. That needs no round trips, so it would also replace the rule for [a route that has grown](grown-route-is-not-braided.md).

**Test.** `test/known/thin-route-is-braided`, which is expected to fail.
It used to show only at times, probably as a full route can lose more than the [one segment in 20](heavy-loss-is-not-braided.md) at which braiding stopped.
At 3 Mbit/s the nodes then added 2 and 15 connections, and applied 1,134 and 1,114 writes a second. Now they add 24 and 28, and apply 977 and 1,192.
