# outbox-shuns-a-second-restore

**State.** Open, in all four libraries. It came when [outboxes began to remember their cluster](clients-leave-a-cluster-that-answers.md).

**Found by** an independent test of the libraries.

**How it shows.** Cluster A is restored as B. Later B is given up, and A's backup is restored again as C. An outbox whose file knows only B sends nothing to C, until its client is given C's id as `cluster`. Nothing is lost.
A file knows only B if it was first used there, if its program named B, or if a library of 1.4.0 had it at the time of the first restore.

**Cause.** C has never heard of B, unless B was backed up to the same place. The file has never heard of A. So C can't tell the device from a stranger's.

**Why the memory was not undone.** Without it, a reopened outbox delivers to any cluster at its addresses, and those writes are lost to its own.

**A fix to try.** A restored node could tell the id of the cluster that was backed up, for the file to keep as its first. An outbox that began on B could then also go back to A, which it can't now. Nothing was tried.

**Test.** `test/known/outbox-shuns-a-second-restore`, for Python.
