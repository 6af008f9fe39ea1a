# restore-revokes-its-own-token

**State.** Fixed.

**Found by** an independent test of the fixes for access, before their release.

**How it showed.** An admin's name was revoked, and a backup was restored into a cluster with new keys. The restore revoked the new keys' token of that name, which was its own, and failed. 1.0.0 restores such a backup.

**Cause.** The fix of [restore-revives-revoked-tokens](restore-revives-revoked-tokens.md) carried the list over by name and date, whichever keys it was for, and whoever ran the restore.

**Fix.** A manifest names the public keys that its cluster took tokens of. The list is not carried over into a cluster that has none of them.
Otherwise the restore's own token may still be on it. Then that name's older tokens are revoked at once, and the rest as the last step (`backup/revoked.go`).

**Cost.** One more request for each cut, while any name is revoked. Nodes of 1.0.0 don't tell their keys, and the list is then carried over. So it is for all keys of a cluster that has both old and new ones.
It left [killed-restore-keeps-its-token](killed-restore-keeps-its-token.md).

**Test.** `TestRevokedTokensStaySoAfterARestore` in `test`. It used to demand revocations across keys, and now restores once with the old keys and once with new ones.
`TestRevocationsAreCarriedOverUnlessAllKeysAreNew` and `TestARestoreRevokesItsOwnTokenLast` in `internal/control/backup`.
