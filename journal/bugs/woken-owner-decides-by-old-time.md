# woken-owner-decides-by-old-time

**State.** Fixed. It came with [the rules for wrong clocks](../wrong-clocks.md), and was never released.

**Found by** the simulator, in 1 of 20,000 seeds: 1799245571149347.

**How it showed.** An owner is paused for 3.7 s. As it wakes, it answers a write with its result, though the id was over 1.2 windows old when it came. In the same way a write could apply to a record past its deadline, or set one that is early by the pause.

**Cause.** A node that has lost the time decides the calls from before by the last that it had, and opens an entry with that. The entry's age went by the monotonic clock alone, so calls that had waited for the present time joined it a moment later.

**Fix.** An entry also takes no more writes once cluster time has left it behind.

**Cost.** None.

**Test.** `TestAWriteJoinsNoEntryFromBeforeTheTimeWasFound` in `internal/engine/owner`.
