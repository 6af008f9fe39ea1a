# cut-off-node-tells-an-old-time

**State.** Fixed.

**Found by** [an independent test](../runs/promises-1.2.0.md), with its seed 107.

**How it shows.** A node could receive only 250 kbit/s for 10 s. Of its `NO_OWNER` refusals, 59 had a `now` that was 0.6 to about 5 s old, where one that is out of touch should give none.
A client that took that time would lose as much of its window.

**Cause.** There were two. Refusals had the last time that the node had known, also after it had lost the time. And a row's age counts for a second at most, unless all are late, so a thin link's queue held the time back by the rest.

**Fix.** A node tells clients no time if it has lost it, or if both its own guess and the rows' whole ages put it over half a second behind (`Now.Told`). It still forwards calls, whose answers have their owners' time.

**Cost.** Such a node refuses `/v1/time`, lists and changes meanwhile, and passes stale reads on to the owners.

**Test.** `TestNoClientIsToldATimeThatLateRowsHoldBack` in `internal/engine/clock`, and `TestARefusalHasNoOldTime` in `internal/engine/route`.
