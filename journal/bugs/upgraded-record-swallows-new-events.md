# upgraded-record-swallows-new-events

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the operator's tools.

**How it showed.** 1.0.0 had [lost a write](same-size-patch-is-lost.md) with three events. After the upgrade, "delivered" was acknowledged at position 4, and every read gave one of the lost write's events there.
Beyond position 32 it was worse: every node failed each of its checkpoints, with `keys must be added in strictly increasing order`.

**Cause.** The head had lost the write, but the store had kept its events, so their positions were given out again. The store took positions only to rise. A read took the first event that it found on the disk.
A checkpoint listed a history's stretches as they came, and one that ended where an older one did took that one's key.

**Fix.** At each position the newest event counts: in the tapes, or else in the latest pack (`Events`). That does not depend on when a replica had its checkpoints, and it holds for what 1.0.0 has written.
A checkpoint sorts the stretches, and adds each to what its key already has, by Pebble's merge, so it reads nothing (`addLate`). 1.0.0 reads such lists, so there is no new format, and nothing new is logged.

**Cost.** `BenchmarkLongHistories` went from 2.0–2.2 to 2.2–2.4 µs a write. A page from the middle of a long history looks at up to 411 more keys, which `BenchmarkOneHistory` does not show.
The lost write stays lost. If 1.0.0 has already put one stretch in another's key, [the other's earlier events are lost too](upgraded-record-loses-sound-events.md), as a rule on every replica.

**Test.** `TestTheNewestEventHasAPositionThatWasGivenOutTwice` in `store`. The way back was tried by hand, with the real 1.0.0.
The planted bug `store-keeps-a-deleted-history` no longer changes what a read gets, so `TestADeletedHistoryLeavesTheDiskThoughItsSuccessorIsTrimmed`, which fails with it, has taken its place.
