# mended-clocks-refuse-new-tokens

**State.** Fixed for clocks that are mended within a window of the start. [Later than that](late-mended-clocks-refuse-new-tokens.md) is open. It came with [tokens-on-slow-clocks](tokens-on-slow-clocks.md), and is not in 1.0.0.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** All nodes start on clocks that are 400 s fast, and these are mended a minute later. A new token for five minutes was refused as expired.

**Cause.** The time that has surely passed never went back, though it included a gap that had only been believed.

**Fix.** It goes back by as much of a gap as most wall clocks deny.

**Cost.** If most clocks are stepped back within a window of a real outage, tokens that ended within the outage's length work again. No node can tell the two cases apart.
If clocks were fast by more than a token's longest life, and were believed, revocations have been forgotten, and those tokens work again once the clocks are mended, as in 1.0.0.

**Test.** `TestWitnessedGoesBackOnlyByARefutedGap` in `internal/engine/clock`.
