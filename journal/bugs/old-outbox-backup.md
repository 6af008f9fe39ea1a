# old-outbox-backup

**State.** Fixed for writes that an outbox sends under [a claim](../outbox-claims.md). It is open for those that no claim lists.

**Found by** the design of the outbox, before 1.0.0.

**How it showed.** It is what is left of [outbox-goes-back-in-time](outbox-goes-back-in-time.md): files from a backup apply a write again if it was sent longer ago than half of `--keep-outcomes`, or was queued by 1.0.0. So may a copy that sends at the same moment as its original.

**Cause.** Only the cluster can know that the write was sent, and it had forgotten.

**Fix.** Each id is in the file from the put on, or in a claim, which never expires. So every copy of the file comes to the same id.

**What is left.** A write that an older library sent has no claim, and a forced recovery can lose one. If it leaves no event, and its outcome has left both the store and the log, no fix is possible:
a device that was offline since the backup, while another made an equal write, has the same file and the same cluster as one that sent the write and was put back. The first must send.

Two other cases could be mended, and are not:

- **The outcome is still kept, but the search falls short of it.** The search halves its reach until the cluster no longer says `EXPIRED`, so it may cover only half of `--keep-outcomes`. A node would have to tell how far back it can see.
- **The write left an event that is not trimmed.** That bears its identity. The outbox would have to read the history of each key that such a write appends to.

**Test.** The conformance cases `outbox-old-backup-forgotten` and `outbox-two-copies`. `test/known/old-outbox-backup` has a write of 1.1.0, and is expected to fail.
