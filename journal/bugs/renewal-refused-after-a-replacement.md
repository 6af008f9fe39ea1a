# renewal-refused-after-a-replacement

**State.** Fixed.

**Found by** an independent test of the fix of [token-dated-ahead](token-dated-ahead.md).

**How it showed.** A token that was renewed within five minutes of its replacement was refused as revoked.

**Cause.** A renewal was dated by the clock, and the revocation covers five minutes of dates. And a node took every revocation without a time for one of any date, also from the verb of 1.0.0, whose `--replace` says nothing of what it follows.

**Fix.** A renewal is dated no earlier than the replacement. A revocation is of any date only if its request says so.

**Cost.** None.

**Test.** `TestRenewalsFollowTheLastReplacement` in `cmd/waybill`. The second part has none of its own.
