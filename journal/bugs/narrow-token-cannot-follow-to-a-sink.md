# narrow-token-cannot-follow-to-a-sink

**State.** Fixed.

**Found by** an independent test of tokens.

**How it showed.** `changes --follow --to` always failed with a narrow token.

**Cause.** The verb made up a consumer's name that such a token may not give.

**Fix.** It puts the token's name and a slash before that.

**Cost.** None.

**Test.** `TestANarrowTokenFollowsToADestinationAndIsRenewed`.
