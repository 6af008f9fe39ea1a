# dated-vote-erases-early

**State.** Fixed. Only format 7 has it.

**Found by** an independent test of the fixes of time.

**How it showed.** One wall clock of five was 2.6 s slow at a start of all, and its node heard the others as late. It owned a shard, took a write, and lost the shard. A record with 20 s to live was gone after 17.4 s.

**Cause.** Such a node does not know that its time lags. It dated its votes by that time, and the next owner took the lag for their time on the way.

**Fix.** Votes have no date. An age counts from its arrival (`shard/age.go`). So no life is measured by the difference of two nodes' times, which [failed for appends too](dated-append-erases-early.md).

**Cost.** [A move to a node on slow links puts deadlines off](slow-heir-puts-off-deadlines.md) again.

**Test.** `TestAVoterWithASlowWallClockShortensNoLife` in `internal/verify/sim`.
