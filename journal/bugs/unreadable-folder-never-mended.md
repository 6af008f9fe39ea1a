# unreadable-folder-never-mended

**State.** Fixed.

**Found by** an independent test of the fix for [unreadable-block-never-mended](unreadable-block-never-mended.md). 1.0.0 has it too.

**How it showed.** The sector that lists the files of `data/log` or `data/store` gives `EIO`. The node fails and starts again every second, for ever, and its shards stay one replica short.

**Cause.** Only reads of files could meet a bad sector. The error of a listing was a plain one.

**Fix.** A listing is [judged as a read is](passing-read-errors-empty-nodes.md) (`node/disk.go`), and a bad sector that the log or the store passes up sets the data aside (`directory.Distrusts`).
For the inodes, and `data` itself, see [unreadable-data-folder](unreadable-data-folder.md).

**Cost.** A refill. The folder that was set aside can't be listed, so the node can't delete it, and warns of that.

**Test.** `TestLogIsDistrustedForItsFolderButNotForADiskThatIsAway` (`node`).
