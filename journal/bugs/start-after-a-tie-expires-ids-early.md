# start-after-a-tie-expires-ids-early

**State.** Open.

**Found by** the simulator, in 1 of 8,000 seeds, and then shown on real processes.

**How it showed.** One node of three is down, and another's clock is slow or has slept, so the time is [held back](../wrong-clocks.md). A write applies. Then the running nodes stop, and most start on right clocks. The write's retry gets `EXPIRED` early, by as much as the time was behind: after 8 s of a window of 20. Nothing applies twice.

**Cause.** `takeFromWalls` in `engine/clock` takes all of the gap for an outage, by which ids have aged. No disk says that the time was behind already. Running nodes that end a tie do allow for that, [for a window](end-of-a-tie-drops-outcomes-early.md).

**Fix.** None has been tried. Each note of the time would have to say how far it may be behind, and starting nodes would have to tell each other.

**Test.** `test/known/start-after-a-tie-expires-ids-early`, which is expected to fail.
