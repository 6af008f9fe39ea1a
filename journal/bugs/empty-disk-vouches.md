# empty-disk-vouches

**State.** Fixed.

**Found by** an independent test of disks, after 1.0.0.

**How it showed.** n3 is away while n1 and n2 acknowledge a write. n2 comes back on an old copy of its directory, so it is in doubt, and
waits for n1's word. n1 comes back on an empty disk, and n2 takes that disk's "I have nothing" for the word of the lost
replica. The shard has lost the disks of a majority, and yet comes back by itself: reads lack the write, its retry
applies anew, and `status` says healthy. No `shard recover --accept-loss` was run, and nothing shows the loss.
CONTROL=1 leaves n1 its disk.

**Cause**, by the lines of 1.0.0. internal/engine/core/receive.go:166 `tellHowFar` answers term 0, last 0 for a node with no replica, and
internal/engine/shard/doubt.go:40 `told` counts answers by NODE. It never compares `Peers.Disk(from)` with the member's `Disk`.
So a disk that never held the replica gives the word of the one that did, the doubt ends, and the old copy elects with the laggard.

**Fix.** An answer counts for a replica, and not for its node. A lost voter is excused only if the rest are a majority, in which a suspect replica does not count itself (`shard/inquiry.go`).

**Cost.** With one disk lost and another suspect, the shard waits for `waybill node do-without`.

**Test.** `TestEmptyDiskDoesNotSpeakForTheLostOne` in `internal/verify/sim`, and the planted bug `reboot-excuses-a-second-bad-disk`.
