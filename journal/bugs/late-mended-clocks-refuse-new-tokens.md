# late-mended-clocks-refuse-new-tokens

**State.** Open, and no fix is possible that keeps expired tokens refused. It came with [tokens-on-slow-clocks](tokens-on-slow-clocks.md), and is not in 1.0.0.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** All nodes start on fast clocks, which are mended only after the wait. A new token that lasts for less than the error is refused as expired, until cluster time has been steered back.

**Cause.** Take two clusters. One started on clocks that were an hour fast, and these are then mended. The other was down for an hour, and its clocks are then stepped back by as much. The nodes see the same in both.
A token that is issued just then for the first is, byte for byte, one that was issued during the outage of the second, and that has expired there and been refused. So either both work or neither.

**Tried.** [Letting the time go back](mended-clocks-refuse-new-tokens.md) took both, and was undone: a token that comes back is a hole, and one that is refused can be issued again.
The refusal now says how far cluster time is ahead. A token that is issued for that much longer ends when it was meant to.

**Test.** `test/known/late-mended-clocks-refuse-new-tokens`, which is expected to fail.
