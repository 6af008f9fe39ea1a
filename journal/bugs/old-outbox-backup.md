# old-outbox-backup

**State.** Open.

**Found by** the design of the outbox, before 1.0.0.

**How it showed.** It is what is left of [outbox-goes-back-in-time](outbox-goes-back-in-time.md): files from a backup apply a write again if it was sent longer ago than half of `--keep-outcomes`, or was queued by 1.0.0. So may a copy that sends at the same moment as its original.

**Cause.** Only the cluster can know that the write was sent, and it has forgotten.

**Fix.** The look-back mended the rest. Once the outcome is gone, a device that was offline since the backup, and one that sent the write and was put back, have the same files and get the same answers. The first must send, so no fix is possible while outcomes are dropped.

**Test.** `test/known/old-outbox-backup`, which is expected to fail.
