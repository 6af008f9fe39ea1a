# recovery-on-one-slow-clock

**State.** Fixed.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** n1 is down while n2 and n3 acknowledge a write and cancel another. Those two then lose their disks. n1 comes back with
its wall clock an hour slow, the others on empty disks with right clocks, n3 a few seconds after n2. Cluster time resumes
from n1's log, so `shard recover` sets its fence before both ids. Neither gets LOST: the acknowledged write is looked
up as one that has not applied, its retry applies anew with another result, and the cancelled write applies.

**Cause**, by the lines of 1.0.0. core/generation.go:52 makes the fence from cluster time, which clock/clock.go:169 started at the low bound on the grounds that an early time is harmless.
For a fence it is not. By then all three nodes answer, and two wall clocks of three are right (Clock.Walls).

**Fix.** A start on clocks that disagree is marked as tied, and jumps to the right time once most agree. The fence is the later of cluster time and most wall clocks. [The design](../wrong-clocks.md) has the rest.

**Cost.** `shard recover` refuses while the clocks are tied. If most wall clocks are ahead of cluster time, the shard stays closed for that much longer.

**Test.** `TestTiedClocksFenceNothingUntilTheyAreSettled` in `internal/verify/sim`.
