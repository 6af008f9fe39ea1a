# follow-says-saved-onto-nothing

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** The volume under `backup --follow` is swapped for an empty one, as when a failed disk is replaced or a mount falls away.
The tool makes its folders again, and goes on adding cuts to images and manifests that are not there. It reports no trouble,
and waybill_backup_age_seconds stays fresh, but nothing can be restored until the next daily copy.

**Cause.** The tool never looked back at what it had written, and a directory makes any missing folder anew.

**Fix.** After it has written a manifest, it confirms that this, its parent and the objects that it adds are all there (`archive/commit.go`). Only then is the cut called saved, or told to the metric.
Two checks go over all else that the latest cut needs, one by name and one by reading (`watch.go`). If anything is missing or damaged, the tool says so and starts the series again from new images.

Damage to an older object can only be found after it has happened. Until the next check, cuts are still called saved.

**Cost.** Three or more look-ups at the destination for each cut. The check by name takes at most a twentieth of the time, and that by reading a two-hundredth.

**Test.** `TestFollowingStartsAgainOnAnEmptiedDestination` and `TestFollowingNoticesThatAnOldImageIsGone` in `test`; `TestNoCutIsCommittedOntoWhatIsGone` in `archive`.
