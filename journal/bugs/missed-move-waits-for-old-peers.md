# missed-move-waits-for-old-peers

**State.** Fixed if the shard serves when the node returns, or the old peers were drained. 1.3.0 has what is left.

**Found by** [an independent test](../runs/time-and-strangers.md), by reading and then on real processes.

**How it showed.** A shard is on n1, n2 and n3. While n3 is down, paused or cut off, n1 and n2 are drained and switched off. n3 returns, and never catches up or becomes ready.
So the next failure of a node stopped the shard, where 1.1.0 serves. If n3 had been restarted, `status` named no cause.

**Cause.** A replica follows members that are new to it only on the word of those that it knows, as the new ones [may be of a copy](copy-meets-only-new-disks.md) (`shard/vouch.go`, `shard/stranger.go`).
It waited for that word as long as the map listed their nodes.

**Fix.** A node that is drained, and that the balancer has found silent, counts there as one that was removed. That ends as soon as it is heard. A time-out alone still excuses nobody.

**Cost.** Such a node no longer keeps a copy's disk from following new members. It did not keep a rebooted one either.

**Second fix.** The replica also asks the new owner. That one's word does for the old peers' if three things hold (`isHeir` in `shard/stranger.go`):

- [The ids of its terms](copy-meets-only-new-disks.md) list the replica's last one, and show no fork.
- A majority of its members are live without the replica. Were they a copy's, they would serve anyway.
- No old peer runs and objects.

So the node catches up and gets ready while its old peers are down. The same word lets it delete a replica that was removed meanwhile.

We first left out the second test. An owner's lease counts nodes, so it rested on the very replica that asked, and three stories of such waits failed.

**Cost.** Most of a copy's members can take over a real replica that has done nothing since the copy, while its peers are down. It loses no entry that it has applied.

**Third fix.** A replica that had been restarted named nobody in `status`, and `do-without` was refused, because it took its wait for the ordinary one for a majority.
Once a member that it does not know has called, it now names its old peers (`WaitsFor` in `shard/doubt.go`).

**Left.** The old peers are down and not drained, and a new member fails **before** the node returns. The shard then waits, with two of its three members up. These histories are the same to n3 and n4:

1. While n3 is down, the shard moves from n1 and n2 to n4 and n5. Then n1, n2 and n5 go down.
2. While n3 is down, the cluster is copied. The copy makes that move, and n1 and n2 acknowledge more writes in the original. They go down, and the copy's n4 is started.

To vote for n4 in the second gives reads that lack acknowledged writes. So it waits in both: a fault may cost time, but never an answer.
No new record would help. The copy in the second history has played the first one, so any bystander or member of the catalog that runs may be the copy's too, and n3 was down throughout both.
The simulator plays both. With a rule that passes over silent old peers, the first is served, and the second acknowledges a write on top of the copy's history.

`status` names the old peers. Start one of the three, or drain or remove the old peers, or end the wait with `do-without`.

**Test.** `drained_peers_test.go` and `missed_move_test.go` in `internal/verify/sim`, and the planted bugs `missed-move-waits-for-a-drained-node` and `missed-move-waits-for-no-silent-node`.
`test/known/missed-move-waits-for-old-peers` shows what is left, and is expected to fail.
