# old-outbox-backup

**State.** Fixed for writes that an outbox sends under [a claim](../outbox-claims.md). It is open for those that no claim lists.

**Found by** the design of the outbox, before 1.0.0.

**How it showed.** It is what is left of [outbox-goes-back-in-time](outbox-goes-back-in-time.md): files from a backup apply a write again if it was sent longer ago than half of `--keep-outcomes`, or was queued by 1.0.0. So may a copy that sends at the same moment as its original.

**Cause.** Only the cluster can know that the write was sent, and it had forgotten.

**Fix.** Each id is in the file from the put on, or in a claim, which never expires. So every copy of the file comes to the same id.

**What is left.** A write that an older library sent has no claim, and a forced recovery can lose one. Once the write's outcome is gone too, no fix is possible.
A device that was offline since the backup, and one that sent the write and was put back, have the same files and get the same answers. The first must send.

**Test.** The conformance cases `outbox-old-backup-forgotten` and `outbox-two-copies`. `test/known/old-outbox-backup` has a write of 1.1.0, and is expected to fail.
