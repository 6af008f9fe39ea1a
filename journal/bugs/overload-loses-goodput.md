# overload-loses-goodput

**State.** Open, in part.

**Found by** audits on real machines, before 1.0.0.

**How it showed.** With clients that resend on a timer, in a long overload, on starved nodes, or after a fault at 90% of capacity, goodput dipped to between 52 and 79% of capacity, and writes waited longer than they should.

**Cause.** Several. After a fault, [one node's backlog held up the others](slow-node-fills-the-window.md). As an overload began, [pings](pings-swamp-a-slow-node.md) took much of the port.
In a long one, nodes serve connections in turn, so a client that happens to have more writes than others falls behind them. What crude clients and starved nodes lose was not looked into.

**Fix.** With the first two mended, a crash or a refill at 90% keeps its limits, at 83 and 87%, and 10 s at 300% keeps 84% of goodput. With [rarer notices and a second queue](overload-leaves-requests-unanswered.md), a crash beside a slow processor keeps a few points more. [The simulator's page](../../internal/verify/sim/sweep.md#what-is-missed) has what is left:
74% with 900 hub servers, which was 61% before [notices followed the lap](../failure-at-peak.md), and 45 to 65% with crude clients. [Other throttles](sweep-misses-limits.md) were tried.

**Test.** `test/known/overload-loses-goodput`, which is expected to fail.
