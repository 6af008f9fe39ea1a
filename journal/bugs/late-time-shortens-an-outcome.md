# late-time-shortens-an-outcome

**State.** Fixed.

**Found by** seed 4000000000077000017.

**How it shows.** A node that hears only late rows tells a time that lags, there by 3.8 s. A client takes its `seq` from that.
Outcomes are kept by `seq`, so that id's was gone 5.9 s after its first send, of the 8 s that were to be kept. By default that is seconds in 7 days.

**Fix.** [Such a node tells clients no time](cut-off-node-tells-an-old-time.md), [but for an owner's answers](late-owner-still-tells-its-time.md). To keep outcomes for one more cluster lease would have left the window as short, and used up a part of `erase-within`.

**Test.** `TestNoClientIsToldATimeThatLateRowsHoldBack` in `internal/engine/clock`. The seed passes with that change, and fails without it. `TestALateTimeShortensNoOutcome` in `internal/verify/sim` runs it.
