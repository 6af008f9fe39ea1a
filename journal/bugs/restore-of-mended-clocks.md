# restore-of-mended-clocks

**State.** Open for ids without a lineage, in a restore from a directory on another machine or after a reboot. Otherwise it is fixed. [A fix of the rest](../measured-fences.md) was built and taken out.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format. Whatever a manifest says was written before the clocks were mended, and is the same in both.
A ceiling on the old cluster's time is the one thing that it could add, and the second look below says why that fails.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** A cluster whose time is ahead of its mended clocks is backed up, cancels a write 15 s later, and is lost. After a restore on right clocks, a late copy of that write applied. 1.0.0 does that too.

**Cause.** The fence went by the cut and by wall clocks, and the old cluster's time had passed both.

**Fix.** A manifest says how far the time was ahead of most wall clocks. A restore waits until the new cluster's time is that far ahead of its own wall clocks and of the operator's.
It refuses, and asks for `--was-ahead`, if those have gone back by over 3 s since the last cut, or if it would wait for over an hour: the old clocks may have been slow, by years.

Two more clocks are asked. The manifest also goes by that of the machine that makes the backup. And S3 says how long ago it stored the last cut, which shows a step of all other clocks.

**What can't be fixed.** A cut is stamped noon, and a restore from a directory begins at 12:10. In one history all clocks were right. In the other the nodes' and the backup's were an hour fast, were mended after that cut, and the old cluster went on to 13:10.
The backup's bytes and every clock are the same in both, [as in a recovery](recovery-on-mended-clocks.md). Files' dates are no witness, as a copy changes them. So does a copy to another bucket, and S3's word misses steps of under 3 s plus the time that the cut took to save.

**Cost.** Such a restore waits for up to the error. If that is over half a window, the time jumps to the cut, and the wait is no longer than the cut's age. A slow clock on the backup's machine makes it wait too.

**With a lineage.** Such an id names the history that it was made in, and [is fenced by that](../lineage.md#ids), with no clock. Without one, a lost id from a faster clock and a new id have the same bytes.

**In the same boot** as the backup, the machine's boot clock measures the cut's age, and shows the error.

**A second look,** by reasoning alone, confirms the proof. The old cluster could stop deciding at some time after its last cut, which the manifest would name. But a backup's outage would then stop all writes.

**The lost nodes can't help either.** [One proof](../measured-fences.md#one-proof-for-all-four) covers what both sides could do, for this bug and its three relatives. It also tells of [a second attempt](../measured-fences.md#the-lost-nodes-held-such-ids-and-that-was-left-out), in which they held such ids.

**Test.** `TestTheBackupsMachineSeesThatAllWallClocksWentBack` in `test`. `TestLineageFencesIDsFromAnyClock` in `internal/verify/sim`, and `TestRestoreFencesTheOldClustersIDsWhateverTheirClock` in `test`. `clocks_test.go` in `internal/control/backup`.
`test/known/restore-of-mended-clocks` shows what is left, and is expected to fail.
