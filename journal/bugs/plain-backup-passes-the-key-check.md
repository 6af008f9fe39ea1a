# plain-backup-passes-the-key-check

**State.** Fixed, but for a worker that may read no earlier backup.

**Found by** an independent test of the fixes of backups.

**How it showed.** The only encrypted series was behind a link to a volume that was away, or had a damaged manifest. A backup whose `--key-file` was forgotten then went in the clear.

**Cause.** The check of the key passed over both. It also took any 403 from S3 for a lack of rights, though a wrong clock or a key that is not yet known gives one too.

**Fix.** Without a key, a dead link refuses the backup unless another series shows that they are plain. A series with no sound manifest is judged by the first bytes of its images.
Of S3's refusals, only `AccessDenied` and an archived object are passed over. A worker needs no right to read earlier backups, so one that may read none is still not checked.

**Cost.** A plain backup whose only earlier ones are behind a dead link fails until that is mended or removed.

**Test.** `TestNoFaultLetsABackupPastTheCheckOfItsKey` in `backup`, and `TestCredentialsThatFailForAWhileAreNoLackOfRights` in `bucket`.
