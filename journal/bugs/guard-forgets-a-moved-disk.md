# guard-forgets-a-moved-disk

**State.** Fixed in part: see the limits below. It needed an operator who skips the first step of a forced recovery, which is to switch the old machines off.

**Found by** [an independent test](../runs/strangers-and-recoveries.md) of the third fix in [old-disks-serve-after-recovery](old-disks-serve-after-recovery.md).

**How it showed.** The disk of n2 has once moved from machine A to machine B, and A has not rebooted since. Later n2 and n3 are cut off together, and run on.
The operator starts an empty n2 on A, which is spare, and an empty n3 on a new machine. `shard recover --accept-loss` does not ask for `--old-machines-off`.
The recovered side then acknowledges a total of 4,040, and a strong read at an old machine gives 40.

**Cause.** A node counted as being on its old machine if its lost disk had run there at any time since the boot. That does not show that the disk ran there last.
So the command counted one replaced node of three, where there were two.

**Fix.** A disk numbers its starts. The machine's mark has the number of the disk's last start there, and each node remembers the latest marks of its peers.
The nodes now report both to the command. A machine vouches for a disk only if no node has met a later start of that disk (`ranLast` in `backup/old_machines.go`).
A disk that has moved waits for its peers before it takes part, so they have met its new start. Nothing new is stored or sent between nodes, so the fix works in format 8.

**Other ways.** Always asking for the flag would be simpler, but a recovery on the same machines must work without it.
Requiring a node that remembers the disk would ask needlessly in a cluster whose disks have been replaced often, because a node remembers only four former disks of each peer.

**Cost.** A disk that was put back from a copy lowers the number in its machine's mark. If a recovery then gives that disk up, the node may count as replaced although its machine is the same.

**Limits.** The check is a second line of defence, and the first step of a forced recovery is still to switch the old machines off. By reasoning, and not by a test, it misses these cases:

- No survivor reports the later start. Nodes of 1.3.0 report none, and a node forgets a disk after its peer has run on five newer ones.
- A copy of the disk has run on the spare machine since its boot, as in a rehearsal, and has reached as many starts as the original.

**Test.** `TestRecoveryOnAMachineThatTheDiskHadLeftNeedsTheOperatorsWord` in `test`, and the case `keo` of `TestRecoveryRefusesIfOtherMachinesHaveHalfOfTheNodes` in `internal/control/backup`.
