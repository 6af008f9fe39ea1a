# missed-move-waits-for-old-peers

**State.** Fixed if the old peers were drained. No release has it.

**Found by** [an independent test](../runs/time-and-strangers.md), by reading and then on real processes.

**How it showed.** A shard is on n1, n2 and n3. While n3 is down, paused or cut off, n1 and n2 are drained and switched off. n3 returns, and never catches up or becomes ready.
So the next failure of a node stopped the shard, where 1.1.0 serves. If n3 had been restarted, `status` named no cause.

**Cause.** A replica follows members that are new to it only on the word of those that it knows, as the new ones [may be of a copy](copy-meets-only-new-disks.md) (`shard/vouch.go`, `shard/stranger.go`).
It waited for that word as long as the map listed their nodes.

**Fix.** A node that is drained, and that the balancer has found silent, counts there as one that was removed. That ends as soon as it is heard. A time-out alone still excuses nobody.

**Cost.** Such a node no longer keeps a copy's disk from following new members. It did not keep a rebooted one either.

**Left.** The replica still waits for an old peer that is down and not drained, though a majority of the present members may be up. If its node was restarted and both old peers are down, `status` does not say so.
Start one of them, or drain or remove those that the shard has left. If `status` names one, `do-without` ends the wait too.

**Test.** `TestReplicaThatMissedAMoveWaitsForNoDrainedNode` in `internal/verify/sim`, and the planted bug `missed-move-waits-for-a-drained-node`.
`test/known/missed-move-waits-for-old-peers` shows what is left, and is expected to fail.
