# archived-backup-bars-new-ones

**State.** Fixed. No release has it.

**Found by** an independent test of the fixes of backups, against a mock of S3.

**How it showed.** One old backup had been moved to an archive by a rule of its bucket. Every new backup of that cluster then failed.

**Cause.** The fix of [outage-skips-the-check-of-the-key](outage-skips-the-check-of-the-key.md) made each failure to read a manifest fatal, but for a lack of rights.

**Fix.** The check passes over an archived series too, and so does not compare its key. A plain backup [needs a flag](plain-backup-passes-the-key-check.md) if all are archived.

**Test.** `TestNoFaultLetsABackupPastTheCheckOfItsKey` in `internal/control/backup`.
