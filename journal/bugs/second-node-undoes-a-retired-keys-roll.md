# second-node-undoes-a-retired-keys-roll

**State.** Fixed, but for a remnant.

**Found by** an independent test of the operator's tools.

**How it showed.** A key was retired 5 s after a queued write got its id. One node refused the device at once, and another 10 s later. The write ended as `EXPIRED`, and never applied.

**Cause.** Each node dates the cut-off by its own first refusal, and the later moment replaced the earlier before its roll was made.

**Fix.** That of [second-revocation-undoes-a-roll](second-revocation-undoes-a-roll.md), with the same remnant.

**Cost.** A device may get a roll for each node that refuses it. So a key that is retired under a whole fleet may cost several times as many.

**Test.** `TestOwnersAreStillToldAMomentThatALaterHasReplaced` in `internal/control/revocation`.
