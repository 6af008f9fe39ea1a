# end-of-a-tie-drops-outcomes-early

**State.** Fixed, in format 4.

**Found by** the simulator, in 1 of 45,000 seeds.

**How it showed.** One node of three is down, and another's clock is slow or has slept, so the time is behind until the third returns and [ends the tie](../wrong-clocks.md). The outcome of a write from that stretch is dropped before `--keep-outcomes` is over, by as much as the time jumped. Its look-up gets `EXPIRED`. It has its whole window, and nothing applies twice.

**Cause.** An id does not age by a jump of running nodes. `weighGap` in `engine/clock` allowed for that for a window, and then forgot the jump. So did a restart.

**Fix.** The jump is a **skip** (`engine/clock/skip.go`). It is in each node's notes of the time and in its heartbeats, and is taken off the age of every outcome, until all from before it have had their time.

**Cost.** For `--keep-outcomes` after such a jump, outcomes are kept longer by it.

**Test.** `TestATieCostsNoIdItsWindowOrItsOutcome` in `internal/verify/sim`, and `TestASkipIsKeptAsLongAsTheOutcomesBeforeIt` in `internal/engine/clock`.
