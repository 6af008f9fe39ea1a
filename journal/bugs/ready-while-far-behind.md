# ready-while-far-behind

**State.** Open.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** n3 is paused (a cut does the same) while more is written than --retained-log keeps, so every one of its replicas needs
a snapshot. It wakes behind a link of 100 Mbit/s. Its /readyz gives 200 at once, `status` says healthy, and
waybill_shards_short_of_a_replica is 0, though it has none of the data. Readiness looks at catching up only once, after a start.
An operator, or the chart's disruption budget, trusts that and restarts n2. Writes then wait for the snapshots.

**Cause**, by the lines of 1.0.0. internal/engine/core/standing.go:44 fills `awaited` once, at the start, and :183 only empties it. After that only
"knows a leader" is checked (:190). shard/replica.go:213 (`Short`) and survey/survey.go:109 (`Holders`) count a voter
that is live, however far behind it is.

**Fix.** None has been tried yet.

**Test.** `test/known/ready-while-far-behind`, which is expected to fail.
