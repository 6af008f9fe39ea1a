# plain-backup-passes-the-key-check

**State.** Open. 11942f21 has it.

**Found by** an independent test of the fixes of backups.

**How it showed.** The only encrypted series was behind a link to a volume that was away, or had a damaged manifest. A backup whose `--key-file` was forgotten then went in the clear.

**Cause.** The check of the key passes over both.

**Not tried yet.** To refuse at a dead link would also bar backups with the right key, so it should hold only for one without. For a damaged manifest, the first bytes of any object show whether the series is encrypted.

**Test.** `test/known/plain-backup-passes-the-key-check` is expected to fail.
