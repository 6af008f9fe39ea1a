# old-disks-serve-after-recovery

**State.** Fixed, but for old machines that are half of the nodes, of which one has run on, and that reach no survivor: there no fix is possible.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** A shard is recovered from n1 after n2 and n3 lost their disks, and then acknowledges a write. While n1 is down, n2 and
n3 are started on their old disks. They serve the old generation: a strong read lacks the write, and its retry applies again.

**Cause.** The old disks were away when the recovery was decided, and they are a majority of their generation and of their catalog.
Since [a start must be proven](../old-disks.md#the-rule), they wait for the survivor after a reboot or a move. But a machine that had stayed up still had their marks, and those
proved them: a mark shows that a disk has lost nothing, and not that the cluster still counts on it.

**Fix.** The machine also remembers which disk last ran as each node of each cluster (`rundir/place.go`). A recovery needs an answer from every node, so each lost one has run on another disk.
The old disk's start is then unproven, and its replicas take no part until all their peers have spoken. The survivor's word is of a later generation, and never counts as that.

**Cost.** A node that was started on an empty directory by mistake, and then on its own again, waits for all its peers as after a reboot.

**Second fix.** That left machines which others had replaced. [They now stop](../lineage.md#old-machines) if they are fewer than half of the nodes, and wait for the survivor if they were all down for over a cluster lease.
We had rejected the latter, as an outage lasts longer than a recovery. We now pay that price: a long stop of all nodes counts as a loss of power.
So does a long pause of all, if their clocks have counted it (`core/woken.go`).

**What can't be fixed.** These two histories are the same to n2 and n3, in every byte of their disks and their machines' memory, and in every packet:

1. n2 and n3 are cut off together, and n1 fails for good.
2. n2 and n3 are cut off together. Two other machines take their names, and the shard is recovered from n1 and acknowledges a write.

In the first they must serve, as only a minority has failed. So they serve in the second. The same holds once an operator tells them to do without n1.
A client whose ids carry the new lineage gets `UNKNOWN` from them, but a read carries none.

So before a node is started on another machine for a recovery, its old machine must be switched off. It may then boot again where it reaches the cluster.

A second look confirms the proof. The first history is one failed node, after which the requirements let writes be "delayed up to 10 seconds". The recovery could refuse until the old machines answer, but it exists for machines that never will.
A lineage on reads would protect only a client that has already reached the recovered side, and then goes back. That is not built.

**Test.** `TestDisksThatARecoveryGaveUpDoNotServeAgain` in `test`, and `TestOldMachinesThatWereStoppedWaitForTheSurvivor` and `TestMachinesThatWereAllPausedWaitForTheSurvivor` in `internal/verify/sim`.
`test/known/old-disks-serve-after-recovery` plays the second history, and is expected to fail.
