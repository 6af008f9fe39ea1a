# old-outbox-backup

**State.** Fixed for writes that an outbox sends under [a claim](../outbox-claims.md). For those of 1.0.0 and 1.1.0 it is fixed if the backup has kept its file's time, and open if not.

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

**Once the write's outcome is gone,** and if it has left no event, these look the same:

1. The device was offline since the backup, and another made an equal write. It must send.
2. The device sent the write, and its backup was put back. It must not.

**Built, and undone: the file's time.** No copy can have sent a write before its file was last changed. So the first opening saved the file's time of modification in each older row, and the write ended as `EXPIRED` if that was below the search's `keptFrom`.
It mended the script, if the restore kept the file's time, which a plain `cp` does not. But the first history above has the same time. A sound file of 1.0.0 or 1.1.0 that had lain for longer than `--keep-outcomes`, 24 hours in an older cluster, gave up all its unsent writes:
a scanner that was off over a weekend and then got the new library lost its "delivered". That is plain use, and stored outboxes must open whole, while this bug takes a restored backup. A review of the change had it taken out before any release.

**Fix: the file's time, and then the record.** The time now only says which writes are in doubt. Their look-up brings the write, and the owner clears it if the record lacks something that it would have left:
the record itself, one of its fields, or its event in a history that is whole and has at most 10,000. A write of 1.1.0 has an identity of its own, so no other's follow-up can pass for it. Any other such write ends as `EXPIRED`.
Once one is cleared, so are the later ones of its key, in the same commit. Otherwise the first would pass for a sign of the second.

A write of 1.0.0 has no identity. So an equal write or event of that name counts, if it is later than the last id that the file has for that key. Without one, it must be later than the file's time by 2 s and a thousandth of its age, as a sound file may have sent an equal write just before.

**Cost.** A sound file of those releases that has lain for longer than `--keep-outcomes` gives up each write that appends nothing and changes only fields which exist, as in the first history. A scan that appends is sent, unless its history is trimmed or that long.
A backlog of 1.0.0 takes a look-up and a claim for each key. If devices share a name, one's equal write ends the other's as `EXPIRED`.

**What is left.** A plain `cp` gives the restored file a new time. An event with the identity of a write of 1.1.0 is still a sign. Without one, these are the same in file, time and cluster:

1. 1.1.0 queued the write a minute ago, and the device was upgraded. It must send.
2. It was queued and sent long ago, and the backup was put back a minute ago. It must not.

To say "unknown" in both would give up such writes at every upgrade. A write also passes for unsent if others have since deleted its record or field, if the one before it to that key failed its condition, or if 1.0.0 sent it within that margin.

**Test.** `TestABackupOf110OutlastsItsOutcomes` in `clients/conformance`, Go's `TestAnOlderFileThatMayHaveBeenSentLongAgoSendsNothing`, the stories `sent-long-ago`, `sent-too-long-ago` and `lain-for-long`, and `doubted_test.go` and `signs_test.go` in `internal/engine/owner`.
`TestOlderFilesThatHaveLainForLong` and Go's `TestAnOlderFileThatHasLainForLongSendsAllItsWrites` have the sound file. Claims have the conformance cases `outbox-old-backup-forgotten` and `outbox-two-copies`, and `TestAStreamsOwnFollowUpIsNoSignOfAnUnsentWrite`.
`test/known/old-outbox-backup` restores with a new time, and is expected to fail.
