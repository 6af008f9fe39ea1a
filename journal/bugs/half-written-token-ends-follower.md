# half-written-token-ends-follower

**State.** Fixed.

**Found by** an independent test of the fixes of changes and backups.

**How it showed.** `changes --follow` waited for a new token, and ended when its file was empty for a moment, or held another lapsed token.

**Cause.** The requests for pages renewed the token once, and never again if that one was refused.

**Fix.** Each refusal asks for a token. While `RenewToken` fails, the request waits. It ends only if token after token is refused.

**Cost.** `RenewToken` is called up to four times more before a refusal is final.

**Test.** `TestAConsumerWaitsForATokenForAsLongAsRenewalFails`.
