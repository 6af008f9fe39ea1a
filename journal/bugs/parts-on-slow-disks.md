# parts-on-slow-disks

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** With syncs of 0.45 s, three writes that shared a part waited up to 7.7 s, and up to 13.4 s when a node paused.

**Cause.** Abandoned locks were asked about late. But mending that left 12.3 s. The three writes are a chain of seven commits, and each commit took two syncs, because its entry came just after the next sync had begun. A node left a gap of 20 ms between syncs only once requests waited for a whole second.

**Fix.** Locks are asked about at once, and the gap begins when requests wait for half a second. The waits were then 5.2 and 5.5 s without the fault, and 7.9 and 8.4 s with it.

**Cost.** Disks whose syncs take 0.25 to 0.5 s rest for up to 8% of the time. A longer queue for one record still takes two commits for each write, so it can pass 10 s.

**Test.** `TestSyncsThatCountAsRoomLeaveAGapForWhatTheyLetTheNodeSay` in `core`. The simulator does not show the gain, as its syncs also take what is logged in their first half.
