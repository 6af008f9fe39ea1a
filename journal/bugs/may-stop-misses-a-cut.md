# may-stop-misses-a-cut

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** One zone owned every shard, and the other two were cut off from each other. `status` said `healthy`, and `may-stop` cleared the first zone. All shards stopped without it.

**Cause.** Every all-clear went by what owners report, and an owner knows only that its followers hear it.

**Fix.** Each node reports the peers that have not been live to it for two seconds. If both of such a pair are ready, `status` names them as a problem, which withholds the all-clear.

**Cost.** A cut shows about three seconds after it begins. A cut between two nodes of 1.4.0 does not show.

**Test.** `TestCutBetweenFollowersShowsInASurvey` in `internal/verify/sim`, and `TestNoClearanceWhileFollowersAreCutOffFromEachOther` in `internal/control/admin`.
