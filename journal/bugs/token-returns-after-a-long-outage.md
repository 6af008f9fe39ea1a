# token-returns-after-a-long-outage

**State.** Fixed, but for a remnant.

**Found by** [an independent test](../runs/time.md), by reading.

**How it showed.** A token ends in an outage of over 5 minutes. Within 10 minutes of the start, most wall clocks are set back to before its end, and it works again.

**Cause.** The mark by which tokens end for good waits 10 minutes before it crosses such a gap.

**Fix.** It crosses at once as much of the gap as a node's own machine has counted, and the other nodes take it from there (`clock/mark.go`).

**If all machines were off,** they may boot a day later by their clocks, which then go back by a day. Either they booted at once on fast clocks, or they were off for a day and are now slow.
The nodes see the same in both, but need not tell them apart: in both they have refused the token already, and a new one costs little. So while the mark waits, they note the *gap*: where the mark stands, and what the clocks show (`clock/gaps.go`).
They log that and pass it on. A token that ends in a gap stays ended, unless it was issued after the gap's start, and by a clock that agrees with the nodes' present ones.

**Weighed.** To start the gap where the wall clocks land would end more tokens. But clocks with different errors are mended one by one, so their vote lands on wrong times first, and new tokens would be refused for that long.
A list of the tokens that were refused would miss a stolen one that is kept back.

**Cost.** A start on fast clocks now ends for good the older tokens that end within the error, however soon it is mended. If the clocks were years fast, every client needs a new token.
If the mark itself is ahead, new tokens need `token issue --ahead`. That also ends the lock-out of a cluster whose mark is over 366 days ahead. Each table of clocks has a byte more.

**What is left.** A token that was both issued and ended during the outage works while the slow clocks pass through its life. It is, byte for byte, the new token of an operator who has mended fast clocks.
To refuse both would bring [that bug](late-mended-clocks-refuse-new-tokens.md) back, for every service that hands out tokens.

**Test.** `TestTokensThatEndInALongOutageStayEnded` and `TestTokensThatEndInALongPowerCutStayEnded` in `internal/verify/sim`, `TestATokenThatWasSeenEndedStaysSoAndANewOneWorks` in `internal/auth/token`, and `TestAnOldGapEndsNoTokenInALaterOutage` in `internal/engine/clock`.
`test/known/token-returns-after-a-long-outage` checks the fix on real processes, and is expected to fail for what is left.
