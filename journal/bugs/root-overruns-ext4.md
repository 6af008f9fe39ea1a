# root-overruns-ext4

**State.** Fixed.

**Found by** an independent test of full disks.

**How it showed.** A node that ran as root on an ext4 disk of 1 GiB never stopped at its reserve. It met ENOSPC, counted as down, and restarted each second.

**Cause.** For root, the room was the disk's size less what is used. That includes up to 16 MiB which ext4 keeps for itself, and that is more than the reserve of a disk under 16 GB.

**Fix.** Root goes by what any user may have, as the store already did. To take ext4's share off root's figure would have fitted one file system. The cost is that a node under root leaves root's 5% unused.

**Test.** `TestTheFileSystemsOwnReserveIsNoRoom` in `internal/node`. It fails without the fix only under root.
