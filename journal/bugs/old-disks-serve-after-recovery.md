# old-disks-serve-after-recovery

**State.** Fixed, but for old machines that are half of the nodes, of which one has run on, and that reach no survivor. That now takes an operator's false statement that they are off, and a client that has not seen the recovery. There no fix is possible.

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

**Third fix: the recovery refuses.** Each node that answers a recovery now says which runs have ended on its machine since it was booted (`rundir/runs.go`). A node counts as replaced if a lost shard lists a disk for it whose last run is not among those.
If half of the nodes are replaced, `shard recover --accept-loss` fails until it is given `--old-machines-off` (`backup/old_machines.go`). The listing without `--accept-loss` says so too.

- The address is no evidence, because a new machine often gets the old one's name. A machine that has rebooted looks like another one, so it needs the flag too.
- A node that is in no lost shard may have been refilled already, so it also goes by the disk that it founded the cluster with. A node that joined later, is in no lost shard and has been refilled is not noticed.
- A machine where the disk ran earlier, but not last, or where only a copy of it ran, counts as another one: see [guard-forgets-a-moved-disk](guard-forgets-a-moved-disk.md).
- The check is in the verb, so the program of 1.3.0 does not make it.

**Fourth fix: requests name their lineage.** Each library remembers the lineage that it was last served under, and sends it in the header `Waybill-Lineage`. A node that lacks that recovery answers `NOT_SERVING` (`server/meant.go`).
So a client that has reached the recovered side never goes back to old data.

| Choice | Other way, and why not |
|---|---|
| A header | A field in each kind of read would be refused by nodes of 1.3.0, so each library would have to find out which nodes know it. They ignore a header. gRPC has neither. |
| Every request has it, and so does the opening of a stream | With reads alone, a client still took the old lineage from an old machine, and made new ids that it accepted. |
| The node that is asked checks it, and not the owner | Nodes of two lineages exchange no packet, so nothing new need travel between nodes. |
| A client takes a lineage only from a node that has the time | One disk from a rehearsal, at a real node's address, would otherwise make clients refuse the real cluster. |
| It takes one only from the answer to a request that named its present one | A late answer from an old machine would take it back. In Go, a new lineage also closes the connections that have not told of it. |
| The refusal never lapses | After a time, or after a vote of the addresses, the client would read old data again. The old machines are most of the addresses. |

The last choice has a price. If an operator gives up a recovered history that has served clients, those clients are refused until they are restarted, as the refusal tells them.
A node that was told `catalog decide rehearsal` about that recovery serves them.

**What can't be fixed.** These two histories are the same to n2 and n3, in every byte of their disks and their machines' memory, and in every packet:

1. n2 and n3 are cut off together, and n1 fails for good.
2. n2 and n3 are cut off together. Two other machines take their names, and the shard is recovered from n1 and acknowledges a write.

In the first they must serve, as only a minority has failed. So they serve in the second. The same holds once an operator tells them to do without n1.
A client that has never been served by the recovered side, or that has restarted since, knows no more than they do.

So before a node is started on another machine for a recovery, its old machine must be switched off. It may then boot again where it reaches the cluster.

A second look confirms the proof. The first history is one failed node, after which the requirements let writes be "delayed up to 10 seconds". The recovery could refuse until the old machines answer, but it exists for machines that never will.

**Test.** `TestDisksThatARecoveryGaveUpDoNotServeAgain` in `test`, and `TestOldMachinesThatWereStoppedWaitForTheSurvivor` and `TestMachinesThatWereAllPausedWaitForTheSurvivor` in `internal/verify/sim`.
The refusal has `TestRecoveryOnOtherMachinesNeedsTheOperatorsWord` in `test`, and `TestRecoveryAsksUnlessOneMachineHasSeenTheLostDisksStop` in `internal/control/backup`.
The header has `TestNodeRefusesAClientThatHasSeenARecoveryWhichItLacks` in `test`, `TestAClientThatHasSeenARecoveryLeavesTheOldMachines` in `client`, and the case `old-machines` of `clients/conformance`.
`test/known/old-disks-serve-after-recovery` plays the second history with a false `--old-machines-off`, and is expected to fail.
