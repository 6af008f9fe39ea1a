# saved-before-it-is-read-back

**State.** Fixed.

**Found by** [an independent test of backups](../runs/backups.md).

**How it showed.** An object at the destination has a flipped bit, and `backup --follow` is restarted. After a minute it called cuts saved, even if its reading had got nowhere, or the run before had found the damage.
Each restart began the reading anew, so frequent ones kept it from ever getting there.

**Cause.** How far the reading had got, and what it had found, was kept only in memory. And the wait was ended by the clock alone.

**First fix.** A cut is saved if all that it needs is there at its full size, and no reading has found any of it damaged. A restart changes nothing in that.

- The series has a bookmark (`archive/readback.go`): the cut that is being read, the objects that are done, where each shard's log has got to, and the damaged parts. It is stored every 10 s of reading, and at a fault.
- A start reads first what was found damaged, then ends the interrupted reading, and then reads the latest cut.
- Its wait of a minute ends only at a step of the reading. So every run that calls a cut saved has moved the bookmark.

**Second fix.** That still called cuts saved after a minute, while the reading had yet to reach a flipped bit. Two backups of 48 TB that differ only in the last object give the same answers for half a day.
So either the sound one raises the alarm for that long, or the damaged one has cuts called saved. We had chosen the second. But a fault may cost time and never an answer, so a start now calls no cut saved until it has read all back, as in 1.1.0.

**Cost.** After each start, `waybill_backup_age_seconds` grows for as long as the reading takes, and for the rest of an interrupted one. Cuts are made meanwhile, and can be restored.
A bit that flips after it was read is still found only by the next reading.

**Test.** `readback_test.go` in `internal/control/backup`. `TestALongReadingRaisesNoFalseAlarm` demanded the old choice, and two tests that demand the new one replace it.
