# late-owner-still-tells-its-time

**State.** Fixed for the window. The `now` itself can still be seconds old.

**Found by** an independent test of the fixes of time.

**How it shows.** An owner that hears most nodes seconds late refuses `/v1/time`, but its reads had a `now` that was 3.6 s old. An id from that was `EXPIRED` after 12.5 s of a window of 15 s.

**Cause.** [Such a node tells no time](cut-off-node-tells-an-old-time.md) in its refusals, but an owner's reads and final answers always have one (`owner/reply.go`).

**Tried.**

- [A node carried its time on by its own clock](../runs/carry-the-time-on.patch), up to 4 s past the late rows' vote. But a right clock behind a link that is slow inwards looks like a fast one behind a link that is slow outwards, and [a cut then had writes in the wrong order](carried-time-swaps-a-cut.md). We undid it.
- [The same without that bound](../runs/carry-the-time-past-the-lead.patch). A fast clock then passed the lead, on which fences rely (`TestAFastClockBehindASlowLinkStaysWithinTheLead`).
- [A late node lost the time](../runs/late-node-loses-the-time.patch), and so its shards. In a jam of all links, writes then waited for 27 s (`TestNoOwnerChangesHoweverThinTheLinks`).

The case in which it was found, of [two equal regions](slow-link-between-two-regions-stops-clients.md), no longer makes the time late.

**Fix.** The harm was a short window, and a window has a grace of a fifteenth for clients whose time is off. An owner serves only while its rows are within the lease, which is that grace, but at least 10 s. So only a window of under 150 s could be cut short.
A late node now estimates how far behind it is, and its answers' `now` adds what the grace does not cover (`owner/early.go`). Nothing is logged or decided by the estimate, which is where the first attempt went wrong. A higher `now` can't break a cut's order.

To tell the whole estimate was the other way. A client's next write would then wait for the late owner's time, and get `CLOCK_AHEAD` beyond 3.5 s, in every jam and for any window.

**Cost.** With a window of under 150 s, a write whose id is from such a `now` waits at the late owner for the part beyond the grace. With the default window nothing changes, and a late owner's `now` may still be some seconds old.

**Test.** `TestAnIdFromALateOwnersTimeHasItsWholeWindow` in `internal/verify/sim`. `test/known/late-owner-still-tells-its-time` demands a `now` under a second old in a window of 15 minutes, and is expected to fail.
