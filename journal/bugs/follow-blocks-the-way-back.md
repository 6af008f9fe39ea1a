# follow-blocks-the-way-back

**State.** Fixed. No release has it.

**Found by** an independent test of the operator's tools, which also gave the fix.

**How it showed.** After an upgrade, the new `backup --follow` wrote to the place of the backup that leads back, and a token was revoked with `--issued-until`. The programs of formats 5 and 7 then failed to restore that backup, even with `--at`. It stayed whole.

**Cause.** A restore takes the revocations from the latest manifest. That also had the entries for [rolls](revoked-token-expires-queued-write.md), which no restore uses, and which older programs take for names.

**Fix.** Manifests leave those out. 1.1.0 refuses any place that has a series of the later layout, so the upgrade's steps now give that backup a place of its own.

**Cost.** None.

**Test.** `TestAManifestHasOnlyEntriesThatEndTokens` in `internal/control/backup`.
