# old-outbox-backup

**State.** Fixed for writes that an outbox sends under [a claim](../outbox-claims.md). It is open for those that no claim lists, once the cluster has forgotten them.

**Found by** the design of the outbox, before 1.0.0.

**How it showed.** It is what is left of [outbox-goes-back-in-time](outbox-goes-back-in-time.md): files from a backup apply a write again if it was sent longer ago than half of `--keep-outcomes`, or was queued by 1.0.0. So may a copy that sends at the same moment as its original.

**Cause.** Only the cluster can know that the write was sent, and it had forgotten.

**Fix.** Each id is in the file from the put on, or in a claim, which never expires. So every copy of the file comes to the same id.

**Writes that no claim lists.** An older library made none, and a forced recovery can lose one. Such a write is looked for, and any sign of it ends it as `EXPIRED`.
That search halved its reach until the cluster no longer said `EXPIRED`, so it could miss half of what was kept.
It now asks once, from the write's floor. The owner names any later id of that stream in all its outcomes.
With a real file of 1.1.0, that brought the total from 80 to 40.

An [independent test](../runs/searches.md) found one more gap, as old as the search. The id just above a floor is often the next of its batch, in another shard.
If that write's follow-up had appended here, the search got `ID_REUSED`, which passed for no sign. It now gets `EXPIRED`, with any later id.

**Tried, and taken out: events as signs.** The owner also looked through the newest 1,000 events of the key, which found a forgotten write that had appended.
But an event does not say whether a write or a follow-up left it. A sound file queued two writes offline, sent the first, whose follow-up appended to the second's key, and lay for longer than `--keep-outcomes`.
The second was never sent, and ended as `EXPIRED`. That is a loss with no backup and no fault, where 1.1.0 had none.
To tell the two apart, the owner would have to name all such ids, and the file to know all that it has used. One of 1.1.0 does not.
The search does not read the log either, which by default is gone five days before the outcome.

**What is left.** The write's outcome is gone. If it has left no event, or that is trimmed, there can be no fix:

1. The device was offline since the backup, and another made an equal write. It must send.
2. The device sent the write, and its backup was put back. It must not.

File and cluster are the same in both. Nor can the outbox say "unknown" only where it is in doubt: a row of 1.1.0 has no time, so it would give up every write that was queued at an upgrade.

**Built, and undone: the file's time.** No copy can have sent a write before its file was last changed. So the first opening saved the file's time of modification in each older row, and the write ended as `EXPIRED` if that was below the search's `keptFrom`.
It mended the script, if the restore kept the file's time, which a plain `cp` does not. But the first history above has the same time. A sound file of 1.0.0 or 1.1.0 that had lain for longer than `--keep-outcomes`, 24 hours in an older cluster, gave up all its unsent writes:
a scanner that was off over a weekend and then got the new library lost its "delivered". That is plain use, and stored outboxes must open whole, while this bug takes a restored backup. A review of the change had it taken out before any release.

**Test.** `TestOlderFilesThatHaveLainForLong` and Go's `TestAnOlderFileThatHasLainForLongSendsAllItsWrites` have the sound file. The conformance cases `outbox-old-backup-forgotten` and `outbox-two-copies`, the story `sent-long-ago`, `TestAStreamsOwnFollowUpIsNoSignOfAnUnsentWrite`, and `signs_test.go` in `internal/engine/owner`. `test/known/old-outbox-backup` has a write of 1.1.0, and is expected to fail.
