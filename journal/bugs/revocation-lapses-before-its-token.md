# revocation-lapses-before-its-token

**State.** Fixed.

**Found by** an independent test of the fix of [token-dated-ahead](token-dated-ahead.md).

**How it showed.** A token from a clock that was a year fast was revoked, and wrote 367 days later.

**Cause.** An entry was dropped after the longest life of a token, which bounds only those that are dated before it.

**Fix.** An entry of any date stays. After 366 days it no longer counts against the limit of 100,000 names.

**Cost.** The list grows by about 60 bytes for each name that was ever revoked.

**Test.** `TestARevocationOfAnyDateOutlastsEveryToken` in `internal/control/revocation`.
