# empty-start-erases-witness

**State.** Fixed.

**Found by** an independent test of disks, after 1.0.0.

**How it showed.** n1 is moved to a new disk by `cp`, and its old disk is kept. Later n3 is away while n1 and n2 acknowledge a write. Then
n2 goes down, and n1's new disk dies. n1 is started once on the empty mount point, as systemd would, and then on its old disk.
n3 had a mark that proves the old disk stale. But it keeps one mark for each node, and the empty start replaced that with
one of the new disk id. So the old disk votes unchecked, n1 and n3 elect an owner, and the write is gone, also once n2 is back.

**Cause**, by the lines of 1.0.0. internal/engine/liveness/table.go:143 keeps one mark for each *node*, and replaces it when the node shows up with a new
disk id, although the old disk is still a voter in every shard. identity.go:113 passes any mark of another disk id. So the
old disk comes back with nothing to check itself against. The mark is logged (witness.go:14), so the loss of proof is durable.

**Fix.** That of [rolled-back-volume](rolled-back-volume.md), which needs no witness. Peers also keep the marks of a node's last four earlier disks (`liveness/witness.go`).

**Cost.** About 25 bytes in each checkpoint for each such mark.

**Test.** `TestOldMachineAfterARunOnAnEmptyDisk` in `internal/verify/sim`, and the planted bug `empty-start-erases-marks`.
