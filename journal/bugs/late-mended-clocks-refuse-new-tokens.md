# late-mended-clocks-refuse-new-tokens

**State.** Open. It came with [tokens-on-slow-clocks](tokens-on-slow-clocks.md), and is not in 1.0.0.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** It is what is left of [mended-clocks-refuse-new-tokens](mended-clocks-refuse-new-tokens.md). If fast clocks are mended only after the wait and a whole window, a new token that lasts for less than the error
is refused as expired, until cluster time has been steered back. Tokens that last longer work.

**Cause.** By then the gap is forgotten, and mended clocks look like right ones that were stepped back, which must bring no token back.

**Tried.** Letting the time go back by a refuted gap mended the rest. To keep gaps for longer would let stepped clocks revive tokens for as long after every outage. A token's date does not tell the cases apart either.

**Test.** `test/known/late-mended-clocks-refuse-new-tokens`, which is expected to fail.
