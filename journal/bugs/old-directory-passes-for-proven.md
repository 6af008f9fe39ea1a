# old-directory-passes-for-proven

**State.** Fixed.

**Found by** an independent test of the [new rule for restarts](../old-disks.md#the-rule), before its release.

**How it showed.** With n3 away, n2 ran on a copy of its directory at another path, and acknowledged a write with n1. With n1 down, n2 was started on its first directory, and n3 returned. An acknowledged 80 read 40.

**Cause.** Each path has its own mark, and the first directory still lived up to its own. The link that names a node's latest mark was compared by disk id only, which a copy shares.

**Fix.** The whole name is compared (`rundir/place.go`), so that start is unproven.

**Cost.** After a copy has run as the same node on the same machine, the original waits once for all its peers.

**Test.** `TestDirectoryDidNotRunLastIfItsCopyHas` in `internal/storage/rundir`.
