# do-without-gives-up-a-paused-witness

**State.** Fixed, where anything shows that the node is there or has more.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format. Only n1 and n2 ever hear of the write, n1 is silent, and n2's disk has gone back.
In a cluster of three, no other node is left to keep a new record. The nodes wait in both histories, and the loss takes the operator's `--accept-loss`.

**Found by** an independent test of the fix of [witness-moved-once-waits](witness-moved-once-waits.md).

**How it showed.** n2's disk has gone back, and n1 alone has the latest write. n1 is paused. `status` advised `do-without n1 --accept-loss`, and after that the total was 40 of 80. So it was if n1 was killed.

**Cause.** A node that gave no report counted as gone for good, even if it had just shown that a waiting disk lacks something.

**Fix.** A wait says whether the silent node has accused the waiting disk. `status` and `/readyz` then advise only to bring it back, and the command refuses. It also refuses a node whose port takes a connection
and gives no report in 2 s (`admin/dowithout.go`). `--anyway` passes over both. In the other cases the advice now says that the command gives writes up.

**Cost.** To go on without a stopped copy that has accused a node takes `--anyway`. So does a dead node behind a proxy that holds connections open.

**Second fix.** The command also refuses if the waiting disk is [on another volume than it was written to](../volume-serials.md). The two histories below still hold for a volume that is reverted in place, or that shows no serial.

**Left.** A node that was killed, and that the waiting nodes have not heard since they started, can't be told from one that is gone. That is the loss which `--accept-loss` accepts.
These histories leave n2 and n3 with the same disks, no marks in memory, and a refused connection at n1's address. n3 has been down since before the snapshot in both:

1. n2 is snapshotted, and n1 and n2 acknowledge a write. n1 is killed. n2 and n3 reboot, n2 on the snapshot.
2. Power fails at the moment of the snapshot, and n1's disk is destroyed. n2 and n3 boot.

The verb exists for the second, so it can't refuse the first. If n1 returns after the first, [it is a fork](../ancestry.md), provided that it had logged n2's later mark.
One that takes no connections was [mended later](long-paused-node-passes-for-dead.md).
`status` does not look for a paused process: only the command does.

A second look found no choice in that proof but the verb itself. The nodes do wait in both histories, for ever if nobody gives it. Without it, the second would need a forced recovery, which loses the same write.

**Test.** `TestNobodyDoesWithoutANodeThatHangsOrHasSpokenAgainstAWaitingDisk` in `internal/control/admin`, `TestOnlyARefusalShowsThatASilentNodeIsGone` in `internal/control/catalog`, and `TestCopyOfAStoppedNodeCondemnsNobody` in `test`.
`test/known/do-without-gives-up-a-paused-witness` shows what is left, and is expected to fail.

The dials have since been deleted, with their tests: a node that gives no report [always takes `--down`](long-paused-node-passes-for-dead.md).
