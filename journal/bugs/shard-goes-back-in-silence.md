# shard-goes-back-in-silence

**State.** Fixed, where a continuous backup runs. The loss itself is [two-bad-disks-lose-a-write](two-bad-disks-lose-a-write.md), and stays.

**Found by** a review of the known issues.

**How it showed.** If most of a shard's disks are put back, the shard loses acknowledged writes, and no node can tell. A continuous backup had read further in that log, and so could.
But it only took a new image, and said nothing. After `--keep` it pruned the last copy of those writes.

**Cause.** A node gave the backup one answer for a log that was trimmed, one that a forced recovery had replaced, and one that had gone back.

**Fix.** The node now says which it is (`feed.Progress.WentBack`): the owner's log is shorter than the cursor, has another entry there, or is of an earlier generation.
Before the backup gives up the cursor, it stores an empty object with the name of its last cut, and pruning spares all that this cut needs (`archive/undone.go`).
While that object is there, the backup tells every node of it each ten seconds. `status` then names the cut, and `waybill_shards_went_back` raises an alert. To delete the object ends both.

**Other ways.** A field in the map would need a new format and a working catalog, and would itself be lost if the disks went back again.
To close the shard would stop it for writes that are already lost, and would make a false alarm an outage.

**Cost.** The backup lists one more folder at its start and at each pruning. After a loss it prunes nothing further until an operator acts, so erased records stay too.

**What is left.** The nodes forget the warning five minutes after the backup stops, when the alert for an old backup takes over. Writes after the last cut are not restorable.
The backup can't tell if it was stopped for so long that the log at its cursor has been trimmed, or if a forced recovery came before it looked. A node of an earlier version does not tell it.

**Test.** `TestFollowingKeepsAndReportsAHistoryThatTheClusterHasLost` in `test`. `TestFollowingThroughFaultsRestoresWhatClientsWereTold` shows that one old disk and a forced recovery raise no alarm.
