# no-ballast-without-fallocate

**State.** Fixed. No release has it.

**Found by** an independent test of [the ballast](../ballast.md).

**How it showed.** On ext3 the ballast had no blocks, so the node failed at the last byte.

**Cause.** Where `fallocate` is missing, the library makes a sparse file, and reports no error.

**Fix.** If the file has not gained its blocks, the node writes zeros to it (`node/ballast.go`).
If those take no room either, it does not try again in that run, or it would write 16 MiB ten times a second. So a file system that lacks `fallocate` and also compresses, as ZFS may, has no ballast. None was tried, nor was NFS.

**Cost.** Up to 16 MiB of writes, on such file systems only.

**Test.** `TestNodeStartsOnAFullDiskWithoutFallocate` in `test`: a real node starts on full ext3.
