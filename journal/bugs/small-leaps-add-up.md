# small-leaps-add-up

**State.** Fixed by [the new design of time](../time.md).

**Found by** the simulator, in seed 1000000000000000940.

**How it showed.** A node was cut off, and its clock leapt twice by 1.6 s. It went on with a time that was 3.05 s ahead, though 2 s should have made it hold its calls. Nothing was expired or erased by that.

**Cause.** A node sums the long gaps between its rounds until it hears a majority. But a reading counts for 2 s, so those from before the first leap passed for such a hearing, and the sum began again.

**Fix, in 1.1.0.** Only readings that have come since the first of those gaps count (`clock/readings.go`).

What is left: a heartbeat that was on its way during the leap counts too. It is not fresh, so it does not put the time right, and a second leap within that round trip adds to the first (seed 5010782).
The node's lead covers both, so it destroys nothing by them. To heed only fresh readings was weighed, and not tried: an overloaded cluster has none, and its nodes would lose the time for as long as that lasts.

**Cost, in 1.1.0.** A node that has long gaps between its rounds, and hears no majority, holds its calls after 2 s of them. That could take up to 4 s.

**Now.** A node tells only a time that the rows of half bear out, and the floor is never aged, so errors do not add up.

**Test.** `TestSmallLeapsDoNotAddUp` in `internal/verify/sim`.
