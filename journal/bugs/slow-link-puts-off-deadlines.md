# slow-link-puts-off-deadlines

**State.** Fixed.

**Found by** an independent record of requests, under moves and one link of 600 kbit/s.

**How it showed.** A shard put its deadlines off by 0.4 s, and another by 1 s, while only one node of five was in trouble.

**Cause.** A new owner on a slow link gets the last entry late. [The votes say how old that is](laggard-puts-off-deadlines.md), but they come just as late, and their time on the way was lost.
We mended that first, and the record showed the bug still. A build that printed each loss found the larger cause: an *old* owner on a slow link. Its last entry reached all the voters 0.4 to 1.3 s late.

**Fix.** An entry has the cluster time at which it was made, and a vote now says when it was sent. The receiver counts from then, if it has itself kept the time since, with no jump, leap or pause, and for 4 s at most (`Now.SentAt`).
The odometer never counts more than cluster time has run. So a difference between the two nodes' times can only make up for a loss.

**Cost.** 8 bytes in a vote. A follower reads the times of one more entry for each append. If an owner's machine has stood still unawares for under 4 s, and it loses the shard at once, the records of its last entry may go early by that pause.

**Test.** `TestAMoveToANodeOnSlowLinksPutsOffNoDeadline` and `TestAnOwnerOnSlowLinksThatDiesPutsOffNoDeadline` in `internal/verify/sim`.
