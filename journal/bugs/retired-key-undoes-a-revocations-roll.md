# retired-key-undoes-a-revocations-roll

**State.** Fixed.

**Found by** an independent test of the fixes of access.

**How it showed.** An outbox's token was revoked, and its key was retired within the window. The device showed its old token again, and its queued write later ended as `EXPIRED`.

**Cause.** A regression of [revoked-token-expires-queued-write](revoked-token-expires-queued-write.md). Owners were told only the later of a name's revocation and its cut-off. A roll is made over a window after its moment, so the first was never made, and the second began after the write's id.

**Fix.** They are told both (`revocation/cutoff.go`). And a retired key does not cut off a token that is revoked already, as that would replace the moment of a revocation that was dated back.

**Cost.** A name may get two rolls where it got one. Two moments of one kind were [mended later](second-revocation-undoes-a-roll.md).

**Test.** `TestALaterCutOffHidesNoRevocation` in `internal/control/revocation`, and `TestARetiredKeyCutsOffEachOfItsWritersOnce` in `internal/auth/token`.
