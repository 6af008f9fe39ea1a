# plain-backup-passes-the-key-check

**State.** Fixed.

**Found by** an independent test of the fixes of backups.

**How it showed.** The only encrypted series was behind a link to a volume that was away, or had a damaged manifest. A backup whose `--key-file` was forgotten then went in the clear.

**Cause.** The check of the key passed over both. It also took any 403 from S3 for a lack of rights, though a wrong clock or a key that is not yet known gives one too.

**Fix.** Without a key, a dead link refuses the backup unless another series shows that they are plain. A series with no sound manifest is judged by the first bytes of its images.
So does a series that is archived or may not be read, unless the operator gives `--unencrypted`. That word does not overrule a series that is seen to be encrypted. With a key, all three are passed over.
A mark in each series' listing would have spared the flag, but not for older series, nor for a worker that may not list them.

**Cost.** A plain backup whose only earlier ones are behind a dead link fails until that is mended or removed. One that can read none needs the flag.

**Test.** `TestNoFaultLetsABackupPastTheCheckOfItsKey` in `backup`, and `TestCredentialsThatFailForAWhileAreNoLackOfRights` in `bucket`. `TestAForgottenKeyIsNoticedThoughNoEarlierBackupCanBeRead` in `test` has real processes.
