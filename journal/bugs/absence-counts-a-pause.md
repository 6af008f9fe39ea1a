# absence-counts-a-pause

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes of time.

**How it showed.** Two machines of five stood still for 20 s unawares, took a write and were killed. One restarted with a boot clock that was 100 s behind. A record with 30 s to live was gone after 10.3 s.

**Cause.** A node added the time for which it had been stopped to its last entries' ages (8585d046). Of that time's three measures, two include such a pause. The third, `rundir.Mark.StoppedFor`, is made to err on the long side, also if the clock has gone back. One replica's word is enough, as the greatest age is kept.

**Fix.** That is undone.

**Cost.** [ownerless-shard-puts-off-deadlines](ownerless-shard-puts-off-deadlines.md) is as it was before.

**Test.** `TestAPauseAndAWrongBootClockShortenNoLife` in `internal/verify/sim`.
