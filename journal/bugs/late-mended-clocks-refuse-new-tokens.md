# late-mended-clocks-refuse-new-tokens

**State.** Fixed by [the new design of time](../time.md) for clocks that are mended within 10 minutes. No fix is possible for any time at all.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** All nodes start on fast clocks, which are mended only after the wait. A new token that lasts for less than the error is refused as expired, until cluster time has been steered back.

**Cause.** Take two clusters. One started on clocks that were an hour fast, and these are then mended. The other was down for an hour, and its clocks are then stepped back by as much. The nodes see the same in both.
A token that is issued just then for the first is, byte for byte, one that was issued during the outage of the second, and that has expired there and been refused. So either both work or neither.

**Tried.** [Letting the time go back](mended-clocks-refuse-new-tokens.md) took both, and was undone: a token that comes back is a hole, and one that is refused can be issued again.
The refusal now says how far cluster time is ahead. A token that is issued for that much longer ends when it was meant to.

**Now.** Tokens end for good by a mark that nodes log and pass on (`clock/mark.go`). It crosses a gap of up to 5 minutes at once, so no clock undoes an ordinary outage. A longer one must stand for 10 minutes of running time.
The two histories above remain, so the wait only chooses between them: before its end the token works, and afterwards it is refused. A mark that crossed every gap at once would let one start on clocks that are years fast end all tokens for good.
To answer `NOT_SERVING` during the wait would keep clients from renewing theirs for 10 minutes after each long outage.

**Test.** `TestFastClocksThatAreMendedEndNoToken` and `TestTokensEndForGood` in `internal/verify/sim`. `TestTheMarkOfTokens` in `internal/engine/clock`.
