# outage-doubted-again

**State.** Fixed. It came with the wait after an outage, and was never released.

**Found by** the simulator, in 1 of 30,000 seeds: 1799236301570948 at 4836d58.

**How it showed.** Five nodes, two with wrong clocks, come back from an outage of 11 s. Five seconds later one is cut off.
A write to a record that has just expired then gets `UNKNOWN`, `RESTORING` for over 10 s. No answer is wrong.

**Cause.** `weighGap` in `engine/clock/doubt.go` judged a [gap](../wrong-clocks.md) afresh each time, and nothing remembered that it had been believed. So it was doubted again when no majority bore it out, and at a second start of all.

**Fix.** What was believed stays so, also on the disk, unless most wall clocks deny it.

**Cost.** A few bytes in the note of the time, and in heartbeats while there is a gap.

**Test.** `TestAGapThatWasBelievedWaitsNoMore` in `internal/engine/clock`.
