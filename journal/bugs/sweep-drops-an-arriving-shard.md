# sweep-drops-an-arriving-shard

**State.** Fixed. It was new in 1.4.0.

**Found by** an independent test of the store.

**How it showed.** A node received a shard whose histories had lately been trimmed, and deleted that shard's live events while `status` said healthy.
At the first read of one it set its whole store aside. On an ordinary disk this happened in one of nine refills.

**Cause.** Which slots are in use was split between the staged snapshots and the view. `Replace` took a slot from the first, and put it in the second only after the manifest's sync.
A sweep that looked in between found it in neither, and took all its pointers for dead. The same gap had been closed twice before, for the tidier and for `harmless`, each time by a lock that only a comment asked for.

**Fix.** The first commit took that lock. The gap itself then went: a slot stays staged until the step that publishes its view, and `live.go` alone reads the two, together.
Each chore also checks before its commit that no slot which it left out is in use. [The journal](../holes.md) has the rest: finding such harm, mending it, and the tests.

**Cost.** One more pass over the shards for each chore's commit.

**Tests.** In `store`: `TestASweepSparesAShardThatIsJustArriving`, `TestASweepThatPassedOverALiveSlotIsNotCommitted` and `TestArrivalsOnASlowDiskLoseNothing`.
`TestRefillsUnderTrimsLeaveEveryReplicaWhole` in `test` has real nodes.
