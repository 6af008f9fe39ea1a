# look-ups-let-a-leap-in

**State.** Fixed, by undoing the change that caused it. That was never released, but 1.0.0 takes any such leap.

**Found by** an independent test of the fixes of the clocks.

**How it showed.** Three nodes of five are down, and the other two leap by an hour. A client whose clock leapt with them writes, or any client looks up 144 guessed ids. They go on. When the three return, a record with 30 minutes to live is erased, and its id gets `EXPIRED`.

**Cause.** Nodes that had lost the time took an id near their own time for a witness. The leap got into a log, the others jumped to it, and the two took [that echo for proof](echo-proves-a-minoritys-gain.md).

**Fix.** No id vouches for the time.

**Cost.** [A long pause stops a minority](long-pause-stops-a-minority.md) again, for writes too.

**Test.** `TestNoClientVouchesForALeap` in `internal/verify/sim`.
