# go-page-waits-for-a-renewal

**State.** Fixed.

**Found by** reading, in an independent test of the clients.

**How it showed.** While a Go client's `RenewToken` hung, a call for a page of records or changes outlasted its context, by up to 20 s for each renewal ahead of it. It was shown in a unit test.

**Cause.** One lock guarded the token, and was held through a renewal.

**Fix.** The token can be read at any time, and the wait for another call's renewal ends with the context.

**Cost.** A call that begins during a renewal tries the old token once.

**Test.** `TestAPageDoesNotOutwaitItsContextBehindAnothersRenewal` in `client`.
