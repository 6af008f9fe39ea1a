# slow-link-puts-off-deadlines

**State.** Open. Each fix has erased records early.

**Found by** an independent record of requests, under moves and one link of 600 kbit/s.

**How it showed.** A shard put its deadlines off by 0.4 s, and another by 1 s, while only one node of five was in trouble.

**Cause.** An entry that reaches all the voters late, from an owner that then loses the shard, loses its time on the way. In that record this was the larger cause, at 0.4 to 1.3 s. The other is [a new owner on a slow link](slow-heir-puts-off-deadlines.md).

**Tried.** Followers counted an entry's age from the cluster time in it, for 4 s at most. The losses went, but [an owner whose time was late then had records erased early](late-owner-erases-early.md), which is worse. We undid it.

Then [an append said when it was sent](../runs/dated-appends.patch), and up to a second of its way counted. But an owner with a slow wall clock does not know that its time lags, and [a record went 1.66 s early](dated-append-erases-early.md). We undid that too.
With [4 s in place of that second](../runs/long-ways-of-appends.patch), an owner that had stood still erased one early as well (`TestAnOwnerThatHasStoodStillShortensNoLife`).

**Test.** `test/known/slow-link-puts-off-deadlines` is expected to fail.
