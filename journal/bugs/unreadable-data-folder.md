# unreadable-data-folder

**State.** Fixed for the inodes of the log, the store and the identity. So is the listing of `data`. For that folder's own inode and all above it, the node says why it waits, but can't mend itself.

**Found by** reading the fix of [unreadable-folder-never-mended](unreadable-folder-never-mended.md).

**How it showed.** A sector with the file system's own records gives `EIO`. The node fails and starts again each second, for ever.

**Cause.** Only reads and listings could meet a bad sector. The error of opening a file was a plain one.

**Fix.** Opening a file, and looking at one, are judged as a read is (`node/disk.go`).
If `data` can't be listed, a file of one byte beside it shows whether the same device answers (`directory/answers.go`). If it does for 10 s, the data is set aside. Its cluster is then unknown, so only an operator deletes it.
That needs a kernel that renames a folder without reading it.

**What is left.** If the inode of `data` can't be read, it can't be renamed, and nothing of the node's can be read. That is also what it sees while its storage is away for a time, which may happen under all nodes at once.
[Then it must keep its data](passing-read-errors-empty-nodes.md), and until the storage returns the two histories are the same. So it goes on trying, but no longer starts again for that.
Meanwhile both its ports answer every request with the error, which `/readyz`, `status` and `node list` show (`node/unusable.go`). It counts as down, and is replaced after `--replace-after` if there is a node to spare.
Otherwise give it a new disk.

**Cost.** A refill, after 10 s for each file that the node tries in the bad sector. On ext4 it then failed 15 more times, as its new files were given inodes in the same sector.

**Test.** `TestBadSectorAmongTheInodesSetsTheDataAside`, `TestFolderOnABadSectorCostsOnlyWhatWasInIt` and `TestNodeSaysWhyItWaitsForItsDiskAndThenFreesItsPorts` in `internal/node`, `TestStatusSaysWhyANodeCannotStart` in `test`, and `test/known/unreadable-data-folder`, which is expected to fail.
