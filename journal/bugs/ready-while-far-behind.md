# ready-while-far-behind

**State.** Fixed.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** n3 is paused (a cut does the same) while more is written than --retained-log keeps, so every one of its replicas needs
a snapshot. It wakes behind a link of 100 Mbit/s. Its /readyz gives 200 at once, `status` says healthy, and
waybill_shards_short_of_a_replica is 0, though it has none of the data. Readiness looks at catching up only once, after a start.
An operator, or the chart's disruption budget, trusts that and restarts n2. Writes then wait for the snapshots.

**Cause.** A node looked at catching up only once, after its start. Owners and the survey counted a voter whose node was live, however far behind it was.
They also counted one that was silent, as it was in doubt or had lost its state to a bad block.

**Fix.** [One rule](../all-clear.md) for what counts, which owners and followers both keep true to the present.

**Cost.** A node that has been cut off or paused is not ready for 1 to 3 s more. One that stays over 2 s behind, as it may in overload, is not ready, and its shards count as short of a replica.

**Test.** In the simulator, `TestLaggardDoesNotCount`, `TestSleeperIsNotReadyUntilItHasCaughtUp` and `TestReplicaThatCannotVoteDoesNotCount`. Each has a planted bug.
