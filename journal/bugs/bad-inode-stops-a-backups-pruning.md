# bad-inode-stops-a-backups-pruning

**State.** Fixed.

**Found by** an independent test of the fixes for disks, by reading.

**How it showed.** One file in the folder of `backup --follow` had a damaged inode. No old data was dropped from then on.

**Cause.** A list failed whole if the size of any file could not be read, and pruning ended at the first file that it could not delete.

**Fix.** A list names such a file, with its fault. Pruning goes on past it, and reports it.

**Cost.** None.

**Test.** `TestABadInodeKeepsNoOtherObject` in `archive`. The list's part needs a damaged file system, and has none. In one run on an ext4 with a cleared inode, 52 old objects stayed without the fix, and none with it.
