# learner-says-nothing

**State.** Fixed, from format 4 on.

**Found by** a reading of the code, after 1.0.0. It was never seen on real processes.

**How it could show.** A replica has logged its promotion, and acknowledged writes as a voter, but has not applied the promotion. It tells an old disk that it has nothing, and that one helps a shorter log to win.

**Cause.** A replica that took itself for a learner, or for removed, answered `HowFar` with 0.

**Fix.** Each gives its whole log and its members. The asker decides who votes, by the newest group that anybody has applied (`shard/word.go`, `shard/inquiry.go`).

**Cost.** None.

**Test.** None of its own. The seeds roll disks back during moves.
