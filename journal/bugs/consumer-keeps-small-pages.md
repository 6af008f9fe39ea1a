# consumer-keeps-small-pages

**State.** Fixed.

**Found by** an independent test of the Go library's fixes.

**How it showed.** With a round trip of over a second, a consumer read 16 events at a time for ever.

**Cause.** The fix of [consumer-slow-link](consumer-slow-link.md) took delay for a lack of rate. No release had this bug.

**Fix.** The quickest page's time is taken for the round trip, and does not count.

**Cost.** None.

**Test.** `TestALongRoundTripKeepsNoPageSmall` in `client`.
