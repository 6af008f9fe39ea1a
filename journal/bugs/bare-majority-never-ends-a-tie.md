# bare-majority-never-ends-a-tie

**State.** Fixed by [the new design of time](../time.md).

**Found by** an independent test of the clocks.

**How it showed.** After an outage of all seven nodes, four started, one with its clock 0.7 s slow. They should take a time after 4 s, and had none after 25 s. A fifth node ended that at once.
It takes nodes that don't all watch each other: 7 with 2 shards, or 15 with 64.

**Cause.** A peer that is not watched is asked again only once its sample has expired (`clock/readings.go`). The majority lapses meanwhile, and the 4 s begin anew.

**Tried.** To ask at half of a sample's life mended it in two runs of two. That doubles the asking, and has not been through the simulator, so it is not in.

**Way out.** Mend the clock, or start one more node.

**Now.** Half of the nodes tell the time. If their clocks disagree, they wait 4 s for more, and take the earlier one.

**Test.** `TestHalfServeAfterAnOutageThoughOneClockIsSlow` in `internal/verify/sim`.
