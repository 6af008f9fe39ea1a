# saved-before-it-is-read-back

**State.** Open in part, by choice. Restarts no longer hide damage, but cuts are called saved while the reading has yet to reach it. 1.1.0 waited for the whole reading.

**Found by** [an independent test of backups](../runs/backups.md).

**How it showed.** An object at the destination has a flipped bit, and `backup --follow` is restarted. After a minute it called cuts saved, even if its reading had got nowhere, or the run before had found the damage.
Each restart began the reading anew, so frequent ones kept it from ever getting there.

**Cause.** How far the reading had got, and what it had found, was kept only in memory. And the wait was ended by the clock alone.

**Fix.** A cut is saved if all that it needs is there at its full size, and no reading has found any of it damaged. A restart changes nothing in that.

- The series has a bookmark (`archive/readback.go`): the cut that is being read, the objects that are done, where each shard's log has got to, and the damaged parts. It is stored every 10 s of reading, and at a fault.
- A start reads first what was found damaged, then ends the interrupted reading, and then reads the latest cut.
- Its wait of a minute ends only at a step of the reading. So every run that calls a cut saved has moved the bookmark.

**What can't be had.** Take two backups of 48 TB, alike but for a bit in the last object to be read. For half a day every answer from the destination is the same.
So either the sound one raises the alarm for half a day, as in 1.1.0, or the damaged one has cuts called saved. A run that is not restarted has always done the second.
We tried the first again: `TestALongReadingRaisesNoFalseAlarm` fails, and a bit that flips just after it was read still passes. No fix is left, as only a reading shows one.

**Cost.** A restart during a reading adds the rest of that reading. If the destination refuses the bookmark, the tool says so and reads on.

**Test.** `readback_test.go` in `internal/control/backup`. `test/known/saved-before-it-is-read-back` shows what is left, and is expected to fail.
