# fast-time-hides-a-sent-write

**State.** Open, in formats 8 and 9. Version 1.3.0 has a narrower form of it.

**Found by** [an independent test of the stream table](../runs/stream-table.md).

**How it showed.** The last answer that an outbox heard had a cluster time that was an hour fast. At its next opening the
device queued a write offline, and was backed up. The time was right again when the device claimed an id and sent the
write. A forced recovery then lost the claim. The backup applied the write a second time, although the first outcome was
still kept and the device's clock was right.

**Cause.** A write's floor is the latest cluster time that its outbox has heard, and a search looks only above the floor.
A claim ignores a floor that is far ahead of the present time, because an id above it would be refused. So the write gets
an id below its own floor, where the backup's search can't see it. The stream table is searched from the same floor.

In 1.3.0 a floor came only from the same opening, so the bug needed a put in the opening that had heard the fast time.
A file now keeps that time until it next commits after a right answer, so all offline openings until then have the bug.

**Fixes to try.** None has been built. Each changes all four libraries.

| Fix | What is left, or what it costs |
|---|---|
| Lower a floor that a greeting shows to be far ahead. | A backup that is opened after the fast time has come still trusts its floor. The script's backup is such a one. |
| Keep the file's time apart from the floor. Search from the floor, as 1.3.0 does, and use the time only for the write's age and for folded streams. | That needs a new field in each queued write and in a search. The form of 1.3.0 stays. |

**Test.** `test/known/fast-time-hides-a-sent-write` shows the bug in the model of the outbox. The same story passes at
aca921a3. It also showed with Go's outbox on five real nodes, where a tap on the link added the hour to one answer.
No test has yet made real nodes tell the fast time themselves.
