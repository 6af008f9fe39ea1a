# reopened-outbox-shuns-a-smaller-restore

**State.** Fixed. It was in all four libraries. It came when [outboxes began to remember their cluster](clients-leave-a-cluster-that-answers.md), and was never released.

**Found by** an independent test of the libraries.

**How it showed.** A device listed four nodes, and its cluster was restored on the two machines that were left. Its outbox delivered nothing, also after a restart. So it was with a new client that was told the old cluster's id.

**Cause.** A client that remembered its cluster began as if that had just answered. So it needed over half of all its addresses to follow, and the dead ones counted against the restore for ever.
Every test gave the restore all the addresses.

**Fix.** Until its cluster has answered once, such a client needs only over half of the addresses that answer. It still tries all the others first, and still follows no cluster that says that it is unrelated.
The way back from a restore to the first cluster still needs over half of all addresses, since one old machine may come back to life.

**Cost.** While its own cluster is silent, a starting client follows an undeclared rehearsal at one address, where it took most of them. So it does a stranger that can't say that it is one, as it is of 1.3.0 or its gateway drops the header.
A new client of 1.4.0 takes any cluster then. A running client must still be restarted if the restore has half of its addresses or fewer.

**Test.** The case `outbox-finds-a-smaller-restore` in `clients/conformance`.
