# refused-finalize-ends-the-way-back

**State.** Fixed.

**Found by** an independent test of the operators' tools.

**How it showed.** A node crashed between the two steps of `upgrade finalize`. The command's refusal and `status` read just as if it had never begun, and yet no node could go back to the old program.

**Cause.** The first step bars the old program, so that none can start while the second turns the format on. Nothing showed that state.

**Fix.** The refusal and `status` say that no node can go back. The first step is not undone, since a node that is down may already have taken the second.

**Cost.** None.

**Test.** `TestFinalizingThatStopsHalfwaySaysThatTheWayBackIsClosed`.
