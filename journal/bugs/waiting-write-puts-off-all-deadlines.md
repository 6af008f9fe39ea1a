# waiting-write-puts-off-all-deadlines

**State.** Fixed.

**Found by** an independent test of [the fix for late commits](deadline-counts-from-the-decision.md). No release has it.

**How it showed.** Both followers of a shard were down for 30 s, while a plain write to a record with a deadline waited. All the shard's deadlines moved by the 30 s.

**Cause.** The odometer stood for any waiting write to a record that had a deadline, and the simulator excused any waiting entry.

**Fix.** It stands only for a write that sets a deadline. The simulator excuses only entries that have one.

**What is left.** A waiting write that does set a deadline still puts off the shard's others, by the time in which nobody could write to them.

**Test.** `TestAWaitingWriteThatSetsNoDeadlinePutsNoneOff` in `verify/sim`.
