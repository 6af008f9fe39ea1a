# slightly-late-majority-is-not-sound

**State.** Fixed.

**Found by** an independent test of the fix for [a slow region](slow-region-keeps-its-shards.md).

**How it showed.** Region c became 1.2 s late each way, and the link between a and b gained 75 ms each way. Region c kept its shards, and half of all answered no read for 15 s.

**Cause.** A link was sound only while it was not late at all. That ruled out a majority which was 15 times quicker than the owner's.

**Fix.** A link is sound while its round trips are under 0.25 s late, a quarter of what makes it clogged (`liveness/reach.go`). It ceases to be clogged at the same bound, or one that had nearly healed would never be sound.

**Cost.** A shard may return to an owner whose links are still up to 0.25 s late. A majority that is later than that still takes no shard from a clogged owner: the margin keeps a jam of all links from causing elections.

**Test.** `TestAnOwnerBehindCloggedLinksGivesWayToASlightlyLateMajority` in the simulator.
