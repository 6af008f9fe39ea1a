# one-clock-leaps

**State.** Open.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** The clocks of one machine of five leap a day ahead, the monotonic one included, as when a VM is resumed or migrated
onto a bad time stamp counter. That node logs its time before it has heard a peer again, and every other node jumps to
what is logged. A record with 12 hours to live is erased for good, and an id that is seconds old gets EXPIRED.
CONTROL=1 steps that machine's wall clock alone.

**Cause**, by the lines of 1.0.0. core/round.go:57 takes mono + offset unchecked. The leap ages out all peers' samples (clock/clock.go, offsets), so :157 has nobody to compare with; the lease is
excused as a pause (liveness/table.go, absence). The owner logs its time (owner/pending.go:84), followers accept any, and clock.go:175 makes all nodes jump to it.

**Fix.** None has been tried yet.

**Test.** `test/known/one-clock-leaps`, which is expected to fail.
