# late-owner-still-tells-its-time

**State.** Open. No outcome is wrong, and the default window's grace covers the lag.

**Found by** an independent test of the fixes of time.

**How it shows.** An owner that hears most nodes seconds late refuses `/v1/time`, but its reads had a `now` that was 3.6 s old. An id from that was `EXPIRED` after 12.5 s of a window of 15 s.

**Cause.** [Such a node tells no time](cut-off-node-tells-an-old-time.md) in its refusals, but an owner's reads and final answers always have one (`owner/reply.go`).

**Not tried.** Reads could go without, but the client port waits 2 s for a time if an answer has none. A write's answer needs its `now` for a cut's order, so it would have to say that this is only a lower bound, and each library heed that.
The case in which it was found, of [two equal regions](slow-link-between-two-regions-stops-clients.md), no longer makes the time late.

**Test.** `test/known/late-owner-still-tells-its-time` is expected to fail.
