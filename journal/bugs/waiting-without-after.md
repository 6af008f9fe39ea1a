# waiting-without-after

**State.** Fixed.

**Found by** an independent test of the core, in its record of requests. It came after 1.0.0, with the wait for a `seq`.

**How it showed.** A write was held because its `seq` was ahead, and its owner was paused for over a second just then. It got `UNKNOWN`, `WAITING`, and was told to resend the write named in `after`, though it had none.
The outcome was true, and the cause was not.

**Cause.** The owner did not keep why a write was held, and gave that answer to each that had been held for a second.

**Fix.** It keeps the reason, and a write that was held for the time gets `TIMED_OUT` (`owner/hold.go`). `CLOCK_AHEAD` would be as untrue, since the time has as a rule passed its `seq` by then.
Nor is the write decided there and then: after a pause, the node's time has yet to be borne out.

**Cost.** None.

**Test.** `TestAnEarlyWriteThatMeetsAPauseBlamesNoPredecessor` in `internal/engine/owner`.
