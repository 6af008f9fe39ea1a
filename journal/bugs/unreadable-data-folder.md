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

**What was tried for that.** With [this patch](../runs/second-data-folder.patch), a node whose probe answers leaves such a `data` where it is, and starts empty in `data-2`. It ran on ext4 with one unreadable block:

| The case | What the node did |
|---|---|
| The script as it is | It stayed down. The inode of its lock is in the same block, as the two are made together. |
| The lock and the probe have their inodes elsewhere | It was refilled and ready after 25 s. |
| `data` is a link to another disk, which fails for 60 s | It left sound data after 22 s, and did not go back to it. Without the patch it waited, and kept all. |

So it is not in. It misses the usual case, and storage that is away under all nodes would empty them all: without the inode, nothing shows that `data` is on the probe's device.
An older program would also open the old `data` again.

**Cost.** A refill, after 10 s for each file that the node tries in the bad sector. On ext4 it then failed 15 more times, as its new files were given inodes in the same sector.

**Test.** `TestBadSectorAmongTheInodesSetsTheDataAside`, `TestFolderOnABadSectorCostsOnlyWhatWasInIt` and `TestNodeSaysWhyItWaitsForItsDiskAndThenFreesItsPorts` in `internal/node`, `TestStatusSaysWhyANodeCannotStart` in `test`, and `test/known/unreadable-data-folder`, which is expected to fail.
