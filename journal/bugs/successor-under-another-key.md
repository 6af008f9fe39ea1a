# successor-under-another-key

**State.** Fixed.

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A restore carries over what the cluster's successors have revoked. If a successor's backup was under another key, it left that out without a word.

**Cause.** Such a backup was taken for an unrelated cluster's. But descent is in the manifest, which can't be read without the key.

**Fix.** The restore names each backup whose revocations it can't read, and says why (`backup/successors.go`).

**Cost.** It names unrelated clusters' too. It still goes on without those revocations: another cluster's backup must not stop a restore.

**Test.** `TestARestoreNamesABackupWhoseRevocationsAreUnderAnotherKey` in `internal/control/backup`.
