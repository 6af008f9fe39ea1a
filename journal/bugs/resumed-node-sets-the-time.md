# resumed-node-sets-the-time

**State.** Open.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** In an outage of 30 s two nodes of three are killed, and the third is suspended, so that its monotonic clock stands still.
It is resumed, and the two start again. Every wall clock is right, but both take the sleeper's time, 30 s behind. So:
1. an id that is past 1.2 windows applies, and a record is read after its deadline;
2. after the next joint restart the time leaps, and a write that was applied seconds ago gets EXPIRED.
CONTROL=1 pauses the node with its monotonic clock running.

**Cause**, by the lines of 1.0.0. internal/engine/clock/clock.go:163 adopts a single peer's time, though the bounds from a majority of wall clocks (low, high) are at hand and refute it.
A node never notices its own suspension: core/round.go:57; node/rounds.go:27 uses the clock that stops, where the client library uses CLOCK_BOOTTIME.

**Fix.** None has been tried yet.

**Test.** `test/known/resumed-node-sets-the-time`, which is expected to fail.
