# fast-time-hides-a-sent-write

**State.** Fixed for a time that an earlier opening heard. The narrower form that version 1.3.0 has is open, in formats 8 and 9.

**Found by** [an independent test of the stream table](../runs/stream-table.md).

**How it showed.** The last answer that an outbox heard had a cluster time that was an hour fast. At its next opening the
device queued a write offline, and was backed up. The time was right again when the device claimed an id and sent the
write. A forced recovery then lost the claim. The backup applied the write a second time, although the first outcome was
still kept and the device's clock was right.

**Cause.** A write's floor was the latest cluster time that its outbox has heard, and a search looks only above the floor.
A claim ignores a floor that is far ahead of the present time, because an id above it would be refused. So the write gets
an id below its own floor, where the backup's search can't see it. The stream table is searched from the same floor.

In 1.3.0 a floor came only from the same opening, so the bug needed a put in the opening that had heard the fast time.
Once the file kept that time, all offline openings until its next commit after a right answer had the bug.

The floor also bounds a write's age. A fast one made the write look younger than the recovery, so the backup also sent
it again once the outcome was gone.

**Fix.** The file's time is no floor, and says nothing of a write's age. The first search and the age are those of 1.3.0.
A write whose opening has heard from no node keeps the file's time in a field of its own, `heard`, which 1.3.0 passes over.
That time can only add a sign. If the first search finds none, and both `keptFrom` and `claimsLost` are above the time,
a second search starts there. [A stream table](../stream-table.md) that has folded the stream then gives a sign, whatever
the device's clock says. The nodes need no change.

**Cost.** Such a write takes one more look-up after a recovery. And the file's time no longer saves a young write that
[a slow device clock makes look old](early-clock-expires-young-write.md), where the table can't speak. That write ends as
`EXPIRED`, as in 1.3.0. Its file can't tell a slow clock and a right time from a right clock and a fast time.

**What is left.** An opening that hears a fast time, and then queues a write offline, still gives it that time for a floor.
A fast time in the file can also make the second search start above the fold, which leaves the age to the device's clock.

**Other fixes.** These were weighed by reasoning alone, and none has been built.

| Fix | What is left, or what it costs |
|---|---|
| Lower a floor that a greeting shows to be far ahead. | A backup that is opened after the fast time has come still trusts its floor. The script's backup is such a one. |
| Give no write an id below its floor. | It closes every form. But with no recovery at all, a write waits for as long as the time was fast, which may be years, or ends as `EXPIRED`. |
| The owner ignores a search's floor. | It can't tell a hidden write from the file's own earlier ones, so a recovery would expire sound backlogs. Nodes of 1.3.0 would keep the bug. |
| A floor is only the stream's last recorded id in that shard, and never a time. | This is the one to try next. It should close the form of 1.3.0 wherever a search can still find the write. Each stream needs a floor for each shard, and the age needs the opening's time in a field of its own. |

**Test.** The stories `fast-time-in-the-file` and `fast-time-in-an-old-file` apply a write twice if the file's time is a
floor, and `folded-stream-on-a-clock-set-back` does without the second search. All four libraries follow their transcripts,
and `TestAFileRemembersTheTime` in `clients/conformance` checks both searches with their real files.
`test/known/fast-time-hides-a-sent-write` shows the form that is left, in the model of the outbox.
The wider form also showed with Go's outbox on five real nodes, where a tap on the link added the hour to one answer.
No test has yet made real nodes tell the fast time themselves.
