# copy-test-counts-on-one-owner

**State.** The test was wrong, and is replaced.

**Found by** `TestCopyKeepsToItsRateAndOutlastsAPause`, once, in the same two slow minutes of CI as [a drill](drill-loses-its-room.md).

**How it showed.** The shard changed owners during its copy, which so began again.

**Cause.** An owner that stalls for a second, or is much slower than its peers, is meant to give way, and the next one sends its own copy. A pause of 1.2 s showed just that.
The test read the sum of what all nodes had sent, and took it for one copy's. With a second sender that sum can rise faster than the rate, or fall as the first copy ends. It can also hide a copy that was given up.

The failure itself did not come again: not in 40 raced runs on crowded cores, nor in 9 with the owner paused at different moments. So we don't know which of the two it was.

**Fix.** The shard has one replica, so that there is only ever one sender. The sizes, the rate, the pause and the limits are as they were.
The count of bytes may be read more than once while the receiver is frozen, as one late report gives none.
An independent reading found that weaker, so the test also runs with three replicas. There the two counts are excused only if the owner has changed.

**Test.** The same, in `test/refill_test.go`.
