# damage-and-rollback-lose-a-write

**State.** Fixed. An acknowledged write was lost. It took two bad disks, and the rule behind it is older than the mending of [holes](../holes.md).

**Found by** the simulator, in one of 2,000 seeds in which a fifth of all starts lost their replicas.

**How it showed.** Two replicas acknowledged a write while the third was down. One's disk was put back to before the write, and the other started with a damaged store and a whole log. The old disk and the third replica elected an owner, which logged another entry in the write's place.

**Cause.** A rebooted replica did not wait for entries that only a lost one had logged, as it took that for the one bad disk (`reached` in `shard/inquiry.go`). But the damage is in the store. The log and the vote are as good as any other voter's.

**The first attempt** only dropped that exception, and left the shard without an owner in the simulator. The others did send their snapshots. But those were behind what the lost replica had applied, and the step that
completes such a snapshot from the long log was in package `node`, which the simulator does not run. So the simulator had never tested that step, and could never mend such a replica.

**Fix.**

1. A lost replica's log counts in full. Replicas in doubt wait for it, and mend its replica meanwhile.
2. The completion of a snapshot is now in `core/mend.go`, and the simulator runs it.
3. A sound replica without a leader applies as much of its own log as the lost one has applied. If only one disk is bad, some sound replica has all of that, so the mending does not depend on the long log.

In 2,300 seeds, one node lost its replicas at a fifth of its starts. With the first two steps, six shards stayed without an owner. With all three, one did: it had lost a second disk,
and had [no long log](sound-replica-too-far-behind.md). No seed broke a promise of safety.

**Cost.** If a damaged replica has the longest log, and the others have rebooted, the shard now waits for a copy of itself, where it used to elect an owner at once. If the damaged replica still runs 1.4.0,
only an owner can mend it, so the shard waits until that node is upgraded. `status` names the node, and `waybill node do-without` gives up its log.

**Test.** `TestALostReplicasLogOutweighsADiskThatWentBack`, `TestOneLostReplicaIsMendedWithoutALongLog` and `TestAReplicaThatIsFarBehindMendsALostOne` in `verify/sim`. A planted bug shows that each of the first two fails without its step.
