# time-entry-starves-the-sweep

**State.** Fixed. Nothing was lost.

**Found by** the simulator's seed 7500000000021000127, at 11942f21.

**How it showed.** Two follow-ups were done, and still had their slots after 45 s.

**Cause.** With a window of 2 s the owner logged the time at every tick, just before it would sweep. Under the seed's shrunken limits that entry took all the room.

**Fix.** The sweep comes first (`Owner.Tick`).

**Cost.** None.

**Test.** `TestSlotsAreSweptThoughEveryTickLogsTheTime` in `internal/verify/sim`.
