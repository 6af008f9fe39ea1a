# undated-jump-spreads

**State.** Fixed, in format 4. No release has it.

**Found by** an independent test of the fixes for jumps. [That for slightly slow clocks](slightly-slow-clocks-erase-records.md) caused it.

**How it showed.** After an undated jump of 5 s, one slow clock caused another of 35 s. A record from before both was served for 41 s after its `expiresAt`.

**Cause.** Jumps that are made one add their lengths, and the sum was undated if any of them was.

**Fix.** `Undated` is a length: the part of a jump that older deadlines make up for (`base/cluster/lag.go`). That record is now 5 s late.

**Cost.** Two more bytes in a heartbeat that has doubts, and a few more after an undated jump.

**Test.** `TestAnOldDeadlineMakesUpForUndatedJumpsAlone` in `internal/engine/clock`.
