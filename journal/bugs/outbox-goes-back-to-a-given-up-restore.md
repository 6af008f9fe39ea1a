# outbox-goes-back-to-a-given-up-restore

**State.** Fixed for a device that began on a restored cluster. That form came with the fix of [outbox-shuns-a-second-restore](outbox-shuns-a-second-restore.md), and was never released.

**Found by** an independent test of that fix.

**How it showed.** A's backup was restored as B. B was given up and switched off, and the backup was restored again as C. A device was first used on C.
After a power cut, B's machine was up at one of the device's addresses before C's were. B confirmed the device's backlog, and C never got it.

**Cause.** A cluster took any client for its own whose source it had replaced. Nothing said which of two restores was the later.

**Fix.** The source comes with the time of its restore, and only a later restore takes the client on that ground.

**Cost.** If an operator goes back to the earlier restore, such a device must be given its id as `cluster`.

**What is left.** By reading, a device that began on A and has followed C still takes B for its own, as B has replaced its first cluster. That is among the cases of [clients-leave-a-cluster-that-answers](clients-leave-a-cluster-that-answers.md), and was not tried.
Retire a restore that you give up. The order also rests on the two clusters' clocks.

**Test.** The case `outbox-finds-a-second-restore` in `clients/conformance`, and `TestOnlyALaterRestoreTakesAClientByItsSource`.
