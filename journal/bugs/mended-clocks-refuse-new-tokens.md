# mended-clocks-refuse-new-tokens

**State.** Its first fix was undone. It was then fixed with [late-mended-clocks-refuse-new-tokens](late-mended-clocks-refuse-new-tokens.md). Clocks that are mended within the wait refuse no token.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** All nodes start on clocks that are 400 s fast, and these are mended a minute later, just after the wait. A new token for five minutes was refused as expired.

**Cause.** The time that has surely passed never goes back, though it includes a gap that has only been believed.

**Fix.** For a while it went back by as much of a gap as most wall clocks denied. Clocks that were stepped back after a real outage then brought expired tokens back, and forgotten revocations with them, which is worse.
It also went back at a restart within a window of an outage. Now it does neither.

**Test.** `TestWitnessedNeverGoesBack` in `internal/engine/clock`.
