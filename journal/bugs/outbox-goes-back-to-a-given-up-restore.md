# outbox-goes-back-to-a-given-up-restore

**State.** Fixed in all four libraries, but for the cases under "What is left". The form for a device that began on a restored cluster came with the fix of [outbox-shuns-a-second-restore](outbox-shuns-a-second-restore.md), and was never released.

**Found by** an independent test of that fix.

**How it showed.** A's backup was restored as B. B was given up and switched off, and the backup was restored again as C. A device was first used on C.
After a power cut, B's machine was up at one of the device's addresses before C's were. B confirmed the device's backlog, and C never got it.

**Cause.** A cluster took any client for its own whose source it had replaced. Nothing said which of two restores was the later.

**Fix.** The source comes with the time of its restore, and only a later restore takes the client on that ground.

**Cost.** If an operator goes back to the earlier restore, such a device must be given its id as `cluster`.

**The same for a device that began on A.** Once it had followed C, it still took B for its own, as B had replaced its first cluster. We found that by reading, and then saw B confirm its write on real nodes, in Go and Python.
Now every client keeps the time of its present cluster's restore, in the same text: `A+C/A-TIME`. A restore that is earlier than that time, and has not replaced C, says `Waybill-Unrelated`.
A time that lies ahead of the node's own counts for nothing. So clients still follow a restore that was made again because the first had fast clocks.

**Its cost.** If an operator gives the later restore up and goes back to the earlier one, clients that had followed the later must be restarted, and outboxes given the earlier one's id as `cluster`. No client can tell that from the bug's story.
So must an outbox whose restore had fast clocks, if it first meets the next restore once the true time has passed that of the fast one.
Each HTTP request of a client that has followed a restore has about 44 more bytes. A cluster that was never restored sends and gets nothing new.

**What is left.** Retire a restore that you give up.

- A client learns the time only from a restore that has ended, and an outbox saves it with its next commit. The Go library learns it only when it connects, so by reading one that connected during the restore lacks it until its next connection.
- A client still goes back to its *first* cluster, and follows a *later* restore that was given up. Those are among the cases of [clients-leave-a-cluster-that-answers](clients-leave-a-cluster-that-answers.md).
- The order rests on the two clusters' clocks.

**Test.** The cases `outbox-finds-a-second-restore` and `outbox-shuns-a-given-up-restore` in `clients/conformance`, and the tests in `internal/base/cluster/predecessors_test.go`.
