# killed-restore-keeps-its-token

**State.** Fixed.

**Found by** reasoning about the fix of [restore-revokes-its-own-token](restore-revokes-its-own-token.md).

**How it showed.** A restore ran with a token that the old cluster had revoked, and was killed just after it had opened the new one. The token stayed good, and the open cluster refused to restore again.

**Cause.** Only the verb knew what was left to revoke.

**Fix.** The edit that opens the cluster puts those entries into the map. Each node adds them to its list 30 s after it has seen them (`revocation/spread.go`).
To revoke at once would keep the verb from seeing the cluster serve.

**Cost.** Such a restore ends with an error if the open cluster takes over 30 s to serve. The error says that it is restored.

**Test.** `TestWhatWasRevokedStaysSoThoughTheRestoreIsKilledAsItOpens` in `test`.
