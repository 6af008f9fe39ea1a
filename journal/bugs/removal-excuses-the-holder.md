# removal-excuses-the-holder

**State.** Open.

**Found by** an independent test of the fix of [old-disk-and-reused-former-member](old-disk-and-reused-former-member.md), which had missed it.

**How it showed.** As in that bug, a rebooted replica waits for the node that holds the write. `node remove` of that node ends the wait, and loses the write, with no `--accept-loss`.

**Cause.** The catalog is as old as the disk, so it takes the node for one that holds nothing.

**Fix.** None has been tried yet. The verb could refuse a node that some replica waits for.

**Test.** `test/known/removal-excuses-the-holder`, which is expected to fail.
