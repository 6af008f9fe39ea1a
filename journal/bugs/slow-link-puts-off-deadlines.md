# slow-link-puts-off-deadlines

**State.** Fixed in part. An old owner's slow link still puts deadlines off.

**Found by** an independent record of requests, under moves and one link of 600 kbit/s.

**How it showed.** A shard put its deadlines off by 0.4 s, and another by 1 s, while only one node of five was in trouble.

**Cause.** A new owner on a slow link gets the last entry late. [The votes say how old that is](laggard-puts-off-deadlines.md), but they come just as late, and their time on the way was lost.

**Fix.** A vote also says at what cluster time it was sent. The receiver counts from then, if it has itself kept the time since, with no jump, leap or pause, and for 4 s at most (`Now.SentAt`).
The odometer never counts more than cluster time has run. So a difference between the two nodes' times can only make up for a loss.

**Cost.** 8 bytes in a vote.

**What is left.** An entry that reaches all the voters late, from an owner that then loses the shard, still loses its time on the way. In that record this was the larger cause, at 0.4 to 1.3 s.

**Tried.** Followers counted an entry's age from the cluster time in it, for 4 s at most. The losses went, but [an owner whose time was late then had records erased early](late-owner-erases-early.md), which is worse. We undid it.

Then [an append said when it was sent](../runs/dated-appends.patch), as a vote does, and up to a second of its way counted. But an owner with a slow wall clock does not know that its time lags, and [a record went 1.66 s early](dated-append-erases-early.md). We undid that too.
With [4 s in place of that second](../runs/long-ways-of-appends.patch), an owner that had stood still erased one early as well (`TestAnOwnerThatHasStoodStillShortensNoLife`).

**Test.** `TestAMoveToANodeOnSlowLinksPutsOffNoDeadline` in `internal/verify/sim`. `test/known/slow-link-puts-off-deadlines` shows what is left, and is expected to fail.
