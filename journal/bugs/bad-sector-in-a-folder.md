# bad-sector-in-a-folder

**State.** Fixed.

**Found by** an independent test that made 280 single sectors unreadable, one at a time.

**How it showed.** With the listing of `data/long-log` or `data/catalog` unreadable, the node failed and restarted for good. With `data/catalog/etcd` it stayed unready. With `data/long-log/copies` it set all its data aside, though damage in the long log is to cost only log.

**Cause.** The long log and the catalog start afresh by deleting their folders, which needs the listing. That error is not judged as a bad sector.

A volume of the long log whose inode is on a bad sector could not be deleted either. That failed the node at each trimming, and kept all later volumes. This was found by reading.

**Fix.** One rule: what a bad sector keeps from being deleted is moved out of the way, or left behind, and costs only what was in it.
A start lists these folders (`directory/unreadable.go`), and renames one that has failed for 10 s while the disk returned others. If it can't be renamed, all the data is set aside. [`data` itself](unreadable-data-folder.md) follows the same rule.

For `data/catalog` that [could cost the only map](passing-error-discards-the-map.md). So that folder gives way only once another node has shown the cluster's map (`node/unreadable.go`).
Until then the node says why it waits, and tries the folder again. It asks only the nodes that its flags name.

**Cost.** A start lists the long log's folder. What is left behind keeps its room and its bytes, also erased ones, until the disk is mended or replaced.

**Tests.** `TestFolderOnABadSectorCostsOnlyWhatWasInIt` in `node`, and `TestAnUnreadableInodeKeepsNoOtherVolume` in `storage/longlog`.
`TestNodeMendsAFolderWithABadSector` in `test` tries all four folders with real nodes on ext4.
