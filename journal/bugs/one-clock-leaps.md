# one-clock-leaps

**State.** Fixed.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** The clocks of one machine of five leap a day ahead, the monotonic one included, as when a VM is resumed or migrated
onto a bad time stamp counter. That node logs its time before it has heard a peer again, and every other node jumps to
what is logged. A record with 12 hours to live is erased for good, and an id that is seconds old gets EXPIRED.

**Cause**, by the lines of 1.0.0. core/round.go:57 takes mono + offset unchecked. The leap ages out all peers' samples (clock/clock.go, offsets), so :157 has nobody to compare with; the lease is
excused as a pause (liveness/table.go, absence). The owner logs its time (owner/pending.go:84), followers accept any, and clock.go:175 makes all nodes jump to it.

**Fix.** After a gap of over 2 s between rounds, a node keeps its last time for the calls that it has, and holds new ones until others bear its time out. Its ports tell no time meanwhile, also before that round has run. [The design](../wrong-clocks.md) has the rest.

**Cost.** A node that is paused for 2 s and then hears nobody answers `NOT_SERVING`.

**Test.** `TestOwnersClockLeaps` in `internal/verify/sim`, the seeds, and `TestNoTimeIsToldAfterAJumpOfTheClocks` in `internal/node`.
