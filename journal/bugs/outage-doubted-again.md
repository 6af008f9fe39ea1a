# outage-doubted-again

**State.** Open.

**Found by** the simulator, in 1 of 30,000 seeds: 1799236301570948 at 4836d58.

**How it showed.** Five nodes, two with wrong clocks, come back from an outage of 11 s. Five seconds later one is cut off.
A write to a record that has just expired then gets `UNKNOWN`, `RESTORING` for over 10 s. No answer is wrong.

**Cause**, from the code and not confirmed. `weighGap` in `engine/clock/doubt.go` judges a [gap](../wrong-clocks.md) afresh each time. With slow wall clocks and an absent node, no majority bears it out, so one that was believed is doubted again.

**Fix.** None has been tried. A gap that most wall clocks have borne out after its wait could stay believed.

**Test.** `test/known/outage-doubted-again` plays that seed, and is expected to fail.
