# old-disks-serve-after-recovery

**State.** Fixed for old disks that turn up after a reboot, in another machine, or in the one that ran their replacement. Open for machines that stayed up and were replaced by others, for as long as they reach no survivor: there no fix is possible. Once they reach one, they [stop](old-machines-never-hear-of-recovery.md).

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** A shard is recovered from n1 after n2 and n3 lost their disks, and then acknowledges a write. While n1 is down, n2 and
n3 are started on their old disks. They serve the old generation: a strong read lacks the write, and its retry applies again.

**Cause.** The old disks were away when the recovery was decided, and they are a majority of their generation and of their catalog.
Since [a start must be proven](../old-disks.md#the-rule), they wait for the survivor after a reboot or a move. But a machine that had stayed up still had their marks, and those
proved them: a mark shows that a disk has lost nothing, and not that the cluster still counts on it.

**Fix.** The machine also remembers which disk last ran as each node of each cluster (`rundir/place.go`). A recovery needs an answer from every node, so each lost one has run on another disk.
The old disk's start is then unproven, and its replicas take no part until all their peers have spoken. The survivor's word is of a later generation, and never counts as that.

**Cost.** A node that was started on an empty directory by mistake, and then on its own again, waits for all its peers as after a reboot.

**What can't be fixed.** These two histories are the same to n2 and n3, in every byte of their disks and their machines' memory, and in every packet:

1. n2 and n3 stop, or are cut off together. n1 fails for good. n2 and n3 go on.
2. n2 and n3 stop, or are cut off together. Two other machines take their names, and the shard is recovered from n1 and acknowledges a write. n2 and n3 go on, and reach none of those.

In the first they must serve, as only a minority has failed. So they serve in the second. The same holds once an operator tells them to do without n1. These were considered:

| Way | Why not |
|---|---|
| After any restart, serve only once every replica has been heard | One dead node would stop a shard after each crash of another, and nodes that are only cut off never restart |
| The same, only after a long absence | A recovery takes a minute, and an outage lasts longer |
| Clients carry the generation that they have seen | A new client, or plain HTTP, carries none |

So before a node is started on another machine for a recovery, its old machine must be switched off. It may then boot again.

**Test.** `TestDisksThatARecoveryGaveUpDoNotServeAgain` in `test`, and `TestOnlyTheLastDiskRanAsANode` in `internal/storage/rundir`.
`test/known/old-disks-serve-after-recovery` plays the second history, and is expected to fail.
