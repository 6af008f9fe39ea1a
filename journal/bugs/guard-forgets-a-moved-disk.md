# guard-forgets-a-moved-disk

**State.** Open. It needs an operator who skips the first step of a forced recovery, which is to switch the old machines off.

**Found by** [an independent test](../runs/strangers-and-recoveries.md) of the third fix in [old-disks-serve-after-recovery](old-disks-serve-after-recovery.md).

**How it shows.** The disk of n2 has once moved from machine A to machine B, and A has not rebooted since. Later n2 and n3 are cut off together, and run on.
The operator starts an empty n2 on A, which is spare, and an empty n3 on a new machine. `shard recover --accept-loss` does not ask for `--old-machines-off`.
The recovered side then acknowledges a total of 4,040, and a strong read at an old machine gives 40.

**Cause.** A node counts as being on its old machine if its lost disk has run there at any time since the boot (`hasSeen` in `backup/old_machines.go`). That does not show that the disk ran there last.
So the command counts one replaced node of three, where there are two.

**A fix that is untried.** A machine's mark has the count of the disk's starts, and the survivors remember the latest marks of their peers. The nodes could report both to the command.
A machine would then vouch for a disk only if no survivor has met a later start of that disk.

**Test.** `test/known/guard-forgets-a-moved-disk` is expected to fail. With `CONTROL=1` the new n2 is on a new machine too, and the command refuses.
