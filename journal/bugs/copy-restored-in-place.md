# copy-restored-in-place

**State.** Fixed.

**Found by** an independent test of disks, after 1.0.0.

**How it showed.** A node's directory is copied while the node runs, and later put back over itself, as `rsync -a --delete copy/ dir/`
or `cp -a copy/. dir/` do. The identity file keeps its inode, so the node does not see that it is an old copy.
It votes while the other holder of a write is down, and the acknowledged write is lost: reads lack it, and its
retry applies a second time. The same copy, put back into an emptied directory (CONTROL=1), waits as it should.

**Cause**, by the lines of 1.0.0. internal/storage/directory/identity.go:60 (and origin_linux.go). The only sign of a copy is the inode and birth time of
`data/identity`. That file is written only at a start, so it is the same in the copy: rsync skips it, and cp rewrites it in place.
The log and the store go back in time, `InDoubt` stays false, and the node votes after 1 s as after a plain restart.

**Fix.** That of [rolled-back-volume](rolled-back-volume.md). The inode is now only evidence against a disk, and never for one. So it no longer matters either that a file system may keep no times of birth.

**Cost.** See [the design](../old-disks.md#what-it-costs).

**Test.** `TestVolumeIsRolledBackWhileTheOtherHolderIsDown` in `test`, which keeps the identity's inode.
