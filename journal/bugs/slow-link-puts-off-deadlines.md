# slow-link-puts-off-deadlines

**State.** Fixed in part. A last entry that takes over a second to reach every voter still puts deadlines off.

**Found by** an independent record of requests, under moves and one link of 600 kbit/s.

**How it showed.** A shard put its deadlines off by 0.4 s, and another by 1 s, while only one node of five was in trouble.

**Cause.** A new owner counts from when the last entry arrived. [The votes say how old that is](laggard-puts-off-deadlines.md), but their time on the way was lost, and so was the entry's own.
In that record the second was the larger, at 0.4 to 1.3 s.

**Fix.** A vote says at what cluster time it was sent, and so does an append in a shard with deadlines. A node whose time is late gives no date. The receiver counts from then, if it has itself kept the time since, with no jump, leap or pause.
That is for 4 s at most for a vote (`Now.SentAt`), and for 1 s for an append (`Now.MadeBy`). The odometer never counts more than cluster time has run.

**Cost.** 8 bytes in each. If an owner stands still for under a second and then loses the shard, that no longer uses up the second that a later jump may gain.

**What is left.** Of a longer way nothing counts. To the followers, an entry that took 2 s is the same as one that was made at once after its owner had stood still for 2 s unawares. The owner can't tell either, if it dies before they answer.

**Tried.**

- Followers counted an entry's age from the cluster time in it. [An owner whose time was late then had records erased early](late-owner-erases-early.md).
- [An append's date counted for 4 s](../runs/long-ways-of-appends.patch), like a vote's. In `TestAnOwnerThatHasStoodStillShortensNoLife`, a record was then gone over a second early.

**Test.** `TestAMoveToANodeOnSlowLinksPutsOffNoDeadline` and `TestALastEntryOnSlowLinksPutsOffNoDeadline` in `internal/verify/sim`. `test/known/slow-link-puts-off-deadlines` shows what is left, and is expected to fail.
