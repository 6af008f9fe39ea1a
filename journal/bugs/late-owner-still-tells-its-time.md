# late-owner-still-tells-its-time

**State.** Fixed in part. An owner that hears most nodes over 4 s late still lags by the rest. No outcome is wrong, and the default window's grace covers the lag.

**Found by** an independent test of the fixes of time.

**How it showed.** An owner that heard most nodes seconds late refused `/v1/time`, but its reads had a `now` that was 3.6 s old. An id from that was `EXPIRED` after 12.5 s of a window of 15 s.

**Cause.** A row's age counted only for the node's patience, which stays at a second while its own followers are near. So its time fell behind.
[Such a node tells no time](cut-off-node-tells-an-old-time.md) in its refusals, but an owner's reads and final answers always have one (`owner/reply.go`).

**Fix.** A node that has kept the time carries it on by its own clock, as far as the late rows allow, up to the lead past their vote (`carriedOn` in `clock/clock.go`). The lead is 4 s, or 16 s with over nine nodes.
The time never rises by a step for this, so a wrong wall clock gains nothing.

**Cost.** A fast monotonic clock behind a slow link can put its node ahead by the lead, as it could in an overload.

**What is left.** Beyond the lead, a right clock behind a link that is slow inwards looks like a fast clock behind one that is slow outwards. Answers could say that their `now` is only a lower bound, and each library heed that. That was not tried.

**Tried.**

- [Carrying the time on without that bound](../runs/carry-the-time-past-the-lead.patch). A fast clock then passed the lead, on which fences rely (`TestAFastClockBehindASlowLinkStaysWithinTheLead`).
- [A late node lost the time](../runs/late-node-loses-the-time.patch), and so its shards. In a jam of all links, writes then waited for 27 s (`TestNoOwnerChangesHoweverThinTheLinks`).

**Test.** `TestAnOwnerThatHearsMostNodesLateTellsNoOldTime` in `internal/verify/sim`. `test/known/late-owner-still-tells-its-time` shows what is left, and is expected to fail.
