# old-outbox-backup

**State.** Fixed for writes that an outbox sends under [a claim](../outbox-claims.md). Fixed for a write of 1.1.0 whose outcome or event is kept. Open for the rest, with two histories: two attempts lost writes of sound files.

**Verdict** of [the independent check](../proofs.md). Both pairs of histories hold in any format. The writes were sent by 1.0.0 or 1.1.0, and the evidence that they were sent is already gone when a newer program first runs.
A record that the nodes begin to keep now can't describe them.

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

**Built, and undone: the file's time, and then the record.** The time only said which writes were in doubt. The owner cleared one if its record lacked something that it would have left: the record itself, a field, or its event. Any other ended as `EXPIRED`.
That mended the script, and sent most scans. But these have the same file, time and record:

1. A scanner queued `add cod 40` for a record that has a `cod`, lay for longer than `--keep-outcomes`, and got the new library. Another device added 40. It must send.
2. The scanner sent that write itself, and its backup was put back. It must not.

So a sound file lost each bare `add` or `move` of a field that exists, a "delivered" too. So it did at once, if the file's time was ahead of the clock.

A write of 1.0.0 has no identity, so an equal write or event of that name counted as its sign. An independent test of the libraries lost sound writes in two ways by that:
`depot/van-2` made an equal write, which ended three of `depot/van-1`; and a file's own follow-up appended the same text as its later write. Neither attempt was released.

**Tried: wait for the caller's word.** With [this patch](../runs/old-writes-wait-for-a-word.patch) of Go's machine, an older library's write gets no id until the program says that the file is no backup.
That can't double a write or lose one. But every sound file then stops, with the later writes of those shards behind it: the stories `lain-for-long` and `lain-through-a-recovery` never end.
Nor can the wait be kept to the files that are in doubt. Nothing in such a file bounds when its write may have been sent, so all are in doubt in any cluster that has ever forgotten an outcome.
A program can't know that its file was put back, so each would give the word always. It was not kept.

**The rule.** An older library's write without an id ends as `EXPIRED` only on a sign that this very write was sent, never for want of proof that it was not.
A write of 1.1.0 has an identity of its own, so no other write or follow-up can pass for it. Its look-up brings the write, and the owner looks for an outcome of that identity, and then for its first event among the newest 10,000, in at most 8 pages.
The file's time plays no part, also after a forced recovery. Only a write with a floor, which an earlier id leaves, is [judged by its age](lost-claim-doubles-a-follow-up.md) then.

**Cost.** One bounded search of a history for each queued write of 1.1.0 that appends.

**What is left.** A backup applies a write again that 1.0.0 has sent, or that 1.1.0 has sent if its outcome is gone and no event of it is found.

A second look, by reasoning alone, confirms both pairs of histories. `TestTwinHistoriesLookTheSame` plays the first pair in the model, and finds that the outbox is told the same in each, byte for byte. The nodes could keep the outcomes of 1.1.0's writes for good from now on. But that would break `--keep-outcomes`, and bring back none that are gone.

**Test.** `TestABackupOf110OutlastsItsOutcomes` in `clients/conformance`, the stories `sent-long-ago` and `sent-too-long-ago`, and `doubted_test.go` and `signs_test.go` in `internal/engine/owner`.
`TestASoundOlderFileOutlastsAllOutcomes`, `TestOlderFilesThatHaveLainForLong`, Go's `TestAnOlderFileThatHasLainForLongSendsAllItsWrites`, and the stories `lain-for-long` and `lain-through-a-recovery` have the sound file.
Claims have the conformance cases `outbox-old-backup-forgotten` and `outbox-two-copies`, and `TestAStreamsOwnFollowUpIsNoSignOfAnUnsentWrite`.
`test/known/old-outbox-backup` has a bare `add`, and is expected to fail.
