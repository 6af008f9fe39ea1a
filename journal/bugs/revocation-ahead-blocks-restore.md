# revocation-ahead-blocks-restore

**State.** Fixed.

**Found by** an independent test of the fixes for access, before their release.

**How it showed.** A name was revoked while most wall clocks were a day fast. Until that day had passed, every restore from that place failed with "is in the future", also with `--at` an earlier cut. 1.0.0 restores such a backup.

**Cause.** The fix of [restore-revives-revoked-tokens](restore-revives-revoked-tokens.md) sent the old date as an operator's request, and gave up when that was refused. So it did for a full list.

**Fix.** Such a name is revoked up to the latest date that the new cluster takes, which covers every token that works there. Names that a full list has no room for are left out. The restore says both, and goes on (`backup/revoked.go`).

**Cost.** A token that is dated between those two times works once its date has come, as in [token-dated-ahead](token-dated-ahead.md), unless the operator revokes it again. To keep the old date would lock the name out for as long as the clocks were ahead.

**Test.** `TestARevocationThatIsDatedAheadStopsNoRestore` and `TestAFullListOfRevocationsStopsNoRestore` in `internal/control/backup`.
