# outage-skips-the-check-of-the-key

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** Only in its test. If the destination failed for a moment as a backup began, or had a link that leads nowhere, a backup without a key went in the clear among encrypted ones.

**Cause.** `checkKey` ignored every error but a key that does not fit, for the sake of workers that may not read the destination.

**Fix.** `archive.CheckKey` looks only in the cluster's own folder, passes over only what it has no right to read, and fails if it can't find out.

**Cost.** A backup that begins during an outage of its destination ends at once, before it has written anything.

**Test.** `TestNoFaultLetsABackupPastTheCheckOfItsKey` in `backup`.
