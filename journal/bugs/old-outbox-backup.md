# old-outbox-backup

**State.** Fixed for writes that an outbox sends under [a claim](../outbox-claims.md). Those that no claim lists end as `EXPIRED` once the cluster may have forgotten them. It is open if the restore gives the file a new time of modification.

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

**The file's time.** We had thought that an outbox could not say "unknown" only where it is in doubt, as a row of 1.1.0 has no time. But its file has one, and no copy can have sent the write before that.
The first opening saves it in each such row. If it is below the search's `keptFrom`, the write ends as `EXPIRED`. The same holds for 1.0.0's.
The SQLite libraries take the file's age by the file system's own clock, from before and after their first commit. They first took the time as it was, which failed where the process had another clock.

**Cost.** A sound file of 1.0.0 or 1.1.0 that has lain unchanged for longer than `--keep-outcomes` gives up its writes without an id, and says so. So does one whose device's clock has leapt that far since.

**What is left.** A restore that does not keep the file's time makes these the same, in the file and in the cluster:

1. The device has just queued the write, and another made an equal one long ago. It must send.
2. The device sent the write long ago, and its backup has just been copied back. It must not.

To say "unknown" in both would give up every write that is queued at an upgrade.

**Test.** The conformance case `outbox-old-backup-forgotten`, `TestOlderFilesThatHaveLainTooLong` and Go's `TestAnOlderFileThatHasLainTooLongSendsNothingAgain`. The stories `sent-long-ago` and `sent-too-long-ago`,
`TestAStreamsOwnFollowUpIsNoSignOfAnUnsentWrite`, and `signs_test.go` in `internal/engine/owner`. `test/known/old-outbox-backup` has what is left, and is expected to fail.
