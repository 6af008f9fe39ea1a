# crash-brings-back-old-volumes

**State.** Fixed.

**Found by** a test that cuts the power before each write of a trimming, and then searches the disk for erased text.

**How it showed.** After the cut, the long log's folder still had a volume that had aged out, and no later trimming deleted it. Erased text in that volume outlived `erase-within`.

**Cause.** The log deleted a volume, replaced its manifest, and only then synced the folder. A file system may make the new manifest durable before the deletion.
The manifest then no longer names the volume, and a start does not list the folder. The folder of copies was not synced after a deletion at all.
The test's file system is in memory. We have not seen this on ext4 or XFS, whose journals keep such changes in order.

**Fix.** A folder is synced between its deletions and the manifest (`syncDeletions` in `longlog/trim.go`).

**Cost.** One more sync of a folder in each checkpoint that deletes a volume.

**Test.** `TestACrashBringsBackNoVolumeThatTheManifestHasForgotten` in `internal/storage/longlog`.
