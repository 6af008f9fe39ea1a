# rehearsal-adds-a-witness

**State.** Fixed.

**Found by** a test of the fix of [copy-map-takes-over](copy-map-takes-over.md).

**How it showed.** A recovery from n1 is rehearsed on a copy at the same addresses, for which n2 and n3 get empty disks. Later the real n2 starts on the rehearsal's disk, with its inodes.
The sound n1 set its data aside, and took the rehearsal's map from n2. n3 followed those two, and nothing served.

**Cause.** That disk remembers a run that only the copy of n1 made. Since [rehearsed-copy](rehearsed-copy.md), one peer's mark condemns a disk only if that peer has passed our mark of it. But no real node had a mark of this disk, so it passed.

**Fix.** A new disk in the place of one that we knew can't condemn ours by itself, for a run that we don't remember (`liveness/witness.go`).

**Cost.** The two ignore each other, and if n1 has rebooted it waits for n2, until the bad disk is [replaced by an empty one](../../docs/repair/node.md#shards-wait-for-an-absent-node).
So it is also if n1 has really gone back by a whole run, and only such a disk saw that run.

**Test.** `TestDiskThatARehearsalAddedCondemnsNobody` in `test`, and `TestWhoseMarkCondemnsADisk` in `internal/engine/liveness`.
