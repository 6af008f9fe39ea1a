# restore-on-slow-clocks

**State.** Open for ids without a lineage, in a restore from a directory on another machine or after a reboot. Otherwise it is fixed. [A fix of the rest](../measured-fences.md) was built and taken out.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format. The backup is the same in both, and so is every clock that the restore can read.
The low digits of a `seq` can't stand in for a lineage either, since the contract lets a client take its `seq` from its own clock.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** A cluster is backed up, acknowledges a write 15 s later, and is lost. The backup is restored into a cluster whose
clocks are a minute behind. The fence ends before that write's id. So its look-up is UNKNOWN where NOT_APPLIED is
promised, and a write that the old cluster answered NOT_APPLIED ("none ever will") applies when a late copy arrives.

**Cause**, by the lines of 1.0.0. The fence is reckoned from the new cluster's clocks alone (control/admin/restore.go:191).

**Fix.** The verb asks for its fence only once the cluster's time has passed its own machine's clock, and refuses if that is over 5 minutes away. That time is now the median of the nodes' reports. It was the latest, so one leap could have closed a cluster for a day, or stamped a backup ahead. If all clocks are behind the last cut, it [refuses too](restore-of-mended-clocks.md). [The design](../wrong-clocks.md) has the rest.

So it does if S3's clock says that more time has passed since that cut.

**What can't be fixed.** A restore from a directory begins 10 minutes after the cut on right clocks, or 11 minutes after it on clocks that are all a minute slow. Nothing that it can read differs, and only in the second did the old cluster run for that minute.

**Cost.** An operator's fast clock delays a restore, or has to be mended first.

**With a lineage.** Such an id names the history that it was made in, and [is fenced by that](../lineage.md#ids), with no clock. Without one, a lost id from a faster clock and a new id have the same bytes.

**In the same boot** as the backup, the machine's boot clock measures the cut's age, and shows the error.

**A second look,** by reasoning alone, confirms the proof. A late id that is ahead of the new cluster's time is no witness: a fast client makes the same, and the copy may come once it is ahead no more.

**The lost nodes can't help either.** [One proof](../measured-fences.md#one-proof-for-all-four) covers what both sides could do, for this bug and its three relatives.

**Test.** `TestTheBackupsMachineSeesThatAllWallClocksWentBack` in `test`. `TestLineageFencesIDsFromAnyClock` in `internal/verify/sim`, and `TestRestoreFencesTheOldClustersIDsWhateverTheirClock` in `test`. `TestARestoreWaitsForSlowClocks` in `test`, and `TestOneNodesTimeIsNotTheClusters` in `internal/control/survey`.
`test/known/restore-on-slow-clocks` sends an id without a lineage, and is expected to fail.
