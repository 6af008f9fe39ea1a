# end-of-a-tie-drops-outcomes-early

**State.** Open.

**Found by** the simulator, in 1 of 45,000 seeds.

**How it showed.** One node of three is down, and another's clock is slow or has slept, so the time is behind until the third returns and [ends the tie](../wrong-clocks.md). The outcome of a write from that stretch is dropped before `--keep-outcomes` is over, by as much as the time jumped. Its look-up gets `EXPIRED`. It has its whole window, and nothing applies twice.

**Cause.** An id does not age by a jump of running nodes. `weighGap` in `engine/clock` allows for that for a window, and then forgets the jump.

**Fix.** None has been tried. The jump would have to be taken off for as long as outcomes are kept, also across restarts.

**Test.** `test/known/end-of-a-tie-drops-outcomes-early`, which is expected to fail.
