# token-returns-after-a-long-outage

**State.** Fixed if any node's machine stayed up. Otherwise it is the price of [another fix](late-mended-clocks-refuse-new-tokens.md).

**Found by** [an independent test](../runs/time.md), by reading.

**How it showed.** A token ends in an outage of over 5 minutes. Within 10 minutes of the start, most wall clocks are set back to before its end, and it works again.

**Cause.** The mark by which tokens end for good waits 10 minutes before it crosses such a gap.

**Fix.** It crosses at once as much of the gap as a node's own machine has counted, and the other nodes take it from there (`clock/mark.go`).

**What can't be fixed.** All machines were off. They boot a day later by their clocks, which then go back by a day. Either they booted at once on fast clocks, or they were off for a day and are now slow.
The nodes see the same in both, and a token that is good in the first has ended in the second. To refuse it in both would let one boot on clocks that are years fast lock every client out.

**Tried, and undone** ([the patch](../runs/gaps-end-tokens.patch), against the parent of 5f74a440). While the mark waited, nodes logged and passed on the *gap* between it and the clocks. A token from before a gap that ended in it stayed ended, and new ones worked.
That mended all but the tokens that were issued in the outage. But [seconds of fast clocks then ended every token](brief-fast-clocks-end-all-tokens.md), and so could [a later power cut on right ones](power-cut-ends-all-tokens.md).
A gap of at most 48 hours would still cost a fleet with daily tokens all of them. The manual promises that mended clocks cost a token 5 minutes at most, and the mark crosses that much already.

**Test.** `TestTokensThatEndInALongOutageStayEnded` in `internal/verify/sim`. `test/known/token-returns-after-a-long-outage` cuts the power, and is expected to fail.
