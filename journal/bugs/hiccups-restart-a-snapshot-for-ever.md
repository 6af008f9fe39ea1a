# hiccups-restart-a-snapshot-for-ever

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [snapshot-outlasts-a-cut](snapshot-outlasts-a-cut.md), which caused it.

**How it showed.** One node was dead, and another needed a snapshot that took 20 s. It was cut off or paused for 3.5 s in every 15. The shard took no write in 120 s.

**Cause.** A stream was abandoned after a fixed 2 s without contact, and each try began at the first byte.

**Fix.** An abandoned stream doubles the patience of the next ones to its receiver (`core/snapshot.go`). Streams that end in the same absence double it once.
That is forgotten when the last stream to the receiver has been installed.

**Cost.** The first tries are still lost. After a later cut, a stream may sleep until TCP's next retransmission, for about as long as it was patient.

**Test.** `TestSnapshotOutlastsAbsencesThatRecur` in the simulator.
