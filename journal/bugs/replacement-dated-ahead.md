# replacement-dated-ahead

**State.** Open.

**Found by** reading the fix of [token-dated-ahead](token-dated-ahead.md).

**How it showed.** `token issue --replace` runs on a fast clock, and the name is revoked before that token has begun to work. It works once its date has come.

**Cause.** `--replace` asks no node, so it says which revocations it follows by its own clock.

**Fix.** None while it needs no cluster: the token is byte for byte the one that a right clock makes after the revocation, which must work. The operator sees at once that such a token is refused as "issued in the future".
Mend the clock, and revoke again when its date has come.

**Test.** `test/known/replacement-dated-ahead`, which is expected to fail.
