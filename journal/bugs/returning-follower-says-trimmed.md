# returning-follower-says-trimmed

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix for empty logs](consumer-trails-an-empty-log.md), which caused it.

**How it showed.** A consumer and a follower went down together. The owner had a short log, and the third replica kept all. When the two returned, the cursor got `TRIMMED` until the follower had its snapshots.
With `acceptLoss`, 3,500 to 6,100 of 30,000 changes were given up, though a running replica had them.

**Cause.** A pass keeps only the best run of a shard, and took that one's "not received" for all followers'. But runs were ranked only by how far they got.
One that had the entries, and no room for them in its reply, got no further than one that lacked them, so whichever answered first won.

**Fix.** Of runs that end at one place, a follower that has more now beats one that has yet to apply more, and that beats one that has received none (`beats` in `changes/pass.go`). It costs nothing.
The first of those ties was wrong too: the page listed the shard as `stuck`, and did not say `more`.

**The other pairs** are unchanged. An earlier start beats a later, an owner beats a follower, and a longer run beats a shorter. By none of those can a follower that lacks an exact place beat one that has it.
Of two followers' pieces of records at one index, the first is taken, though the second may be longer. That costs only time.

**Test.** `TestALateFollowerHidesNoneThatHasMore` has the three ties, each in both orders. The simulator missed the bug, as it excuses any `TRIMMED` when logs are small. It still does.
