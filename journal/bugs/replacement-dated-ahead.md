# replacement-dated-ahead

**State.** Fixed.

**Found by** reading the fix of [token-dated-ahead](token-dated-ahead.md).

**How it showed.** `token issue --replace` runs on a fast clock, and the name is revoked before that token has begun to work. It works once its date has come.

**Cause.** `--replace` asked no node, so it said which revocations it follows by its own clock.

**Fix.** There was none while it needed no cluster: the token was byte for byte the one that a right clock makes after the revocation. It now asks a node for the name's
revocation, and follows the second after that, so no clock has a part in it. A revocation in turn covers at least that second, in case the nodes' clocks have gone back.

**Cost.** `--replace` needs a node that answers. It signs a token for that request itself, as the operator's may be the revoked one.

**Test.** `TestARevocationEndsAReplacementWhateverTheClocks` in `cmd/waybill`.
