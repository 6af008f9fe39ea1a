# restarts-keep-erased-text

**State.** Fixed.

**Found by** an independent test of the core.

**How it showed.** A node that was restarted every 15 s kept a deleted record's event in its shared log for 180 s, with `erase-within` at 135 s.

**Cause.** A renewal of the log's files began only in the beat in which the long log's clock crossed a period. It takes several checkpoints, and a restart forgot it.
Nor did the first checkpoint of a run let go of any log.

An idle long log also saved its clock only after a 64th of `keep-log`. On an idle node that restarted sooner than that, no entry ever grew older.

**Fix.** The long log's manifest ends with the time at which the last finished renewal began. A start renews if that was in an earlier period (`core/longlog.go`). An older manifest reads as 0.
That alone was not enough for runs of one checkpoint. So during a renewal, the first checkpoint keeps no earlier log.
The clock is saved after a 64th of the time that the log has been open, if that is less than `keep-log`.

**Not chosen.** To renew at every start needs nothing stored. But each restart would then write to new files, whose syncs are slower.

**Cost.** An idle node writes that manifest every 10 s for its first ten minutes, and then ever more rarely. A restart still loses the time since the last save: 10 s, or a 64th of the run.

**Tests.** `TestNodeThatKeepsRestartingForgetsOldEntries` in the simulator, and `TestRestartsDoNotStopTheClockOfAnIdleLog` in `storage/longlog`.
