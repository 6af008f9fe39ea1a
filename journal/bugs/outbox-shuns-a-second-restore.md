# outbox-shuns-a-second-restore

**State.** Fixed in all four libraries. It came when [outboxes began to remember their cluster](clients-leave-a-cluster-that-answers.md), and was never released.

**Found by** an independent test of the libraries.

**How it showed.** Cluster A is restored as B. Later B is given up, and A's backup is restored again as C. An outbox whose file knows only B sent nothing to C, until its client was given C's id as `cluster`. Nothing was lost.
A file knows only B if it was first used there, if its program named B, or if a library of 1.4.0 had it at the time of the first restore.

**Cause.** C has never heard of B, unless B was backed up to the same place. The file has never heard of A. So C can't tell the device from a stranger's.

**Why the memory was not undone.** Without it, a reopened outbox delivers to any cluster at its addresses, and those writes are lost to its own.

**Fix.** A restored cluster tells a client that knows no other which cluster was backed up and when the restore ended, in the header `Waybill-Source`. The client keeps that, and so does its outbox's file, as `B/A-TIME`.
A cluster that has replaced A by a real restore, [and later than B](outbox-goes-back-to-a-given-up-restore.md), takes such a client for its own. That also lets a running client follow. It needs no new format.

We did not keep A as the file's *first* cluster, which would have been less code. An outbox may go back to its first cluster. So a device that had begun on a copy for tests, and was then given the real addresses, would have sent its writes to the real cluster.

**Cost.** About 44 more bytes in each HTTP request of such a client. A gateway must pass the header on.
Like an outbox that began on A, one that began on B now [follows an undeclared rehearsal](clients-leave-a-cluster-that-answers.md) of A that was made after B, if that has its addresses while B is silent.

**What is left.** A file learns the id only from B. So it must still be given C's id if B's nodes were of 1.4.0, or a gateway dropped the header. So it must if C's backup is of a cluster before A, or if B's clocks were so fast that C seems to be the earlier.

**Test.** The case `outbox-finds-a-second-restore` in `clients/conformance`. It also holds that the outbox goes neither to A nor to a rehearsal.
