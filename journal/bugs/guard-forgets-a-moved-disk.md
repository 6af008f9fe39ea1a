# guard-forgets-a-moved-disk

**State.** Fixed. It needed an operator who skips the first step of a forced recovery, which is to switch the old machines off.

**Found by** [an independent test](../runs/strangers-and-recoveries.md) of the third fix in [old-disks-serve-after-recovery](old-disks-serve-after-recovery.md).

**How it showed.** The disk of n2 has once moved from machine A to machine B, and A has not rebooted since. Later n2 and n3 are cut off together, and run on.
The operator starts an empty n2 on A, which is spare, and an empty n3 on a new machine. `shard recover --accept-loss` does not ask for `--old-machines-off`.
The recovered side then acknowledges a total of 4,040, and a strong read at an old machine gives 40.

**Cause.** A node counted as being on its old machine if its lost disk had run there at any time since the boot. That does not show that the disk ran there last.
So the command counted one replaced node of three, where there were two.

**First fix.** A machine vouched for a disk unless some node had met a start of that disk with a higher number. That took the lack of evidence for evidence, and missed two cases.
In one, no survivor remembered the disk at all. In the other, a copy of the disk had been started as often on the spare machine, as in a rehearsal.

**Second fix.** A lost disk counts as stopped only on positive evidence: the node's machine has seen the end of the very run that the survivors met last (`sawEnd` in `backup/old_machines.go`).

- Runs are compared by their random nonces, so a copy's run never passes for the original's.
- The machine keeps the nonces of a directory's last 1,024 runs beside its mark (`rundir/runs.go`). A failing disk may restart its node many times before any peer meets it again.
- A running node holds a lock on its mark, and the machine reports no run of a locked mark. So the command also asks if the old process still runs on the same machine.
- If no survivor remembers the disk, the command asks.

Nothing new is stored on a disk or sent between nodes, so the fix works in format 8.

A wrong guess: the first lock was `flock`, which a node can test only by taking it. Two nodes of one machine then took each other's tests for running processes. The lock is now one that can be queried.

**Other ways.** To ask always would be simpler, and would also cover what is left. But a recovery on the same machines must work without the flag, as the manual of 1.3.0 gives it.

**Cost.** The command asks needlessly if each survivor has met five newer disks of the node since, or runs 1.3.0. A process of 1.3.0 holds no lock, and nor does one on another system than Linux.

**What that left.** The survivors and the answering machines have the same disks and the same memory in these two histories. In both, n1 is cut off, and then n2 is stopped on machine A.

1. The disk of n2 has failed. An empty n2 starts on A, and an empty n3 on a new machine.
2. The disk of n2 is moved to machine B, and runs there with the old n3, after an operator has done without n1. Then the same empty nodes start.

**Third fix.** No evidence tells those apart, so the command asks in both. It demands `--old-machines-off` whenever it gives up a disk, unless all the nodes that answer are on one machine.
They are if each has seen the end of the same run. Only then does the evidence above count, so that a cluster of `waybill dev` is still recovered without the flag.
That costs a script on several machines the flag. The exception can still be misled, but only if every node, the survivors too, now runs on the very machine from which a running disk was moved away.

**Test.** `TestRecoveryOnAMachineThatTheDiskHadLeftNeedsTheOperatorsWord` and `TestRecoveryOnMachinesThatRanACopyNeedsTheOperatorsWord` in `test`, the cases `keo`, `kco` and `fss` of
`TestRecoveryAsksUnlessOneMachineHasSeenTheLostDisksStop` in `internal/control/backup`, and `TestMachineTellsOfARunOnlyOnceItsDirectoryHasStopped` in `internal/storage/rundir`.
`TestRecoveryOnOtherMachinesNeedsTheOperatorsWord` in `test` shows the third fix.
