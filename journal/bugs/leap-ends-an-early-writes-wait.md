# leap-ends-an-early-writes-wait

**State.** Fixed.

**Found by** the simulator, in seed 1000000000007002415 of `TestSeeds`, before format 5 was released.

**How it showed.** One node's clock leapt, and it logged a write 1.8 s ahead. The client's next write, without a lineage, waited for that time at another node.
That node's clock leapt too, and it logged the write 165 µs before the first. A backup's cut between the two would have had the second alone.

**Cause.** Such a write waits for 2 s at most, and that was measured on the monotonic clock.

**Fix.** The 2 s start again after a step of that clock which may be a leap.

**Test.** `TestALeapEndsNoWaitForWhatMayBeInALog` in `internal/engine/owner`.
