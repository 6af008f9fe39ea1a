# resumed-node-sets-the-time

**State.** Fixed.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** In an outage of 30 s two nodes of three are killed, and the third is suspended, so that its monotonic clock stands still.
It is resumed, and the two start again. Every wall clock is right, but both take the sleeper's time, 30 s behind. So:
1. an id that is past 1.2 windows applies, and a record is read after its deadline;
2. after the next joint restart the time leaps, and a write that was applied seconds ago gets EXPIRED.

**Cause**, by the lines of 1.0.0. internal/engine/clock/clock.go:163 adopts a single peer's time, though the bounds from a majority of wall clocks (low, high) are at hand and refute it.
A node never notices its own suspension: core/round.go:57; node/rounds.go:27 uses the clock that stops, where the client library uses CLOCK_BOOTTIME.

**Fix.** A node tells only a time that [half of the nodes have reached](../time.md).

**Cost.** An outage puts deadlines off by its length, so the record is still read, with its later deadline.

**Test.** `TestOnlyRunningNodeIsSuspended` in `internal/verify/sim`.
