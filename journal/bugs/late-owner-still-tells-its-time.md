# late-owner-still-tells-its-time

**State.** Open. No outcome is wrong, and the default window's grace covers the lag.

**Found by** an independent test of the fixes of time.

**How it shows.** An owner that hears most nodes seconds late refuses `/v1/time`, but its reads had a `now` that was 3.6 s old. An id from that was `EXPIRED` after 12.5 s of a window of 15 s.

**Cause.** [Such a node tells no time](cut-off-node-tells-an-old-time.md) in its refusals, but an owner's reads and final answers always have one (`owner/reply.go`).

**Tried.**

- [A node carried its time on by its own clock](../runs/carry-the-time-on.patch), up to 4 s past the late rows' vote. But a right clock behind a link that is slow inwards looks like a fast one behind a link that is slow outwards, and [a cut then had writes in the wrong order](carried-time-swaps-a-cut.md). We undid it.
- [The same without that bound](../runs/carry-the-time-past-the-lead.patch). A fast clock then passed the lead, on which fences rely (`TestAFastClockBehindASlowLinkStaysWithinTheLead`).
- [A late node lost the time](../runs/late-node-loses-the-time.patch), and so its shards. In a jam of all links, writes then waited for 27 s (`TestNoOwnerChangesHoweverThinTheLinks`).

**Not tried.** Reads could go without, but the client port waits 2 s for a time if an answer has none. A write's answer needs its `now` for a cut's order, so it would have to say that this is only a lower bound, and each library heed that.
The case in which it was found, of [two equal regions](slow-link-between-two-regions-stops-clients.md), no longer makes the time late.

**Test.** `test/known/late-owner-still-tells-its-time` is expected to fail.
