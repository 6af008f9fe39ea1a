# slewing-owner-refutes-an-outage

**State.** Fixed. It came with [the rules for wrong clocks](../wrong-clocks.md), and was never released.

**Found by** the simulator, in 1 of 20,000 seeds: 1799245571150165.

**How it showed.** Soon after a short outage, an owner whose clocks run a tenth fast applies a write to a record that is just past its deadline by the shard's time.

**Cause.** Its time was over half a second ahead of most wall clocks. It took that for their denial of the outage, and kept records for that much longer.

**Fix.** A denial must be of over 3 s, which is more than one wrong clock can cause.

**Cost.** While mended clocks deny less than that, a record answers `UNKNOWN` for up to 2.5 s after its deadline, where it was served.

**Test.** `TestAStrayTimeRefutesNoGap` in `internal/engine/clock`.
