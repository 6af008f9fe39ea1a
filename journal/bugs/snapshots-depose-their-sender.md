# snapshots-depose-their-sender

**State.** Fixed, but for a remnant.

**Found by** an independent test of the fix of [slow-link](slow-link.md), which caused it.

**How it showed.** All three nodes could send 4 Mbit/s, through a queue of 400 ms. One came back and needed six snapshots. The senders called themselves slow two or three times,
and began 12 to 15 snapshots. Nothing was lost. Under load the longest wait was 5.4 and 6.3 s, where it had been 3.9 and 4.7.

**Cause.** A sender's own snapshots make its links late. A node that does more than its peers is given longer (`liveness/remote.go`), but only calls count as work.
The streams of a former leader go on, and the next leader sends the same shards again.

**Fix.** While there is any evidence against a node's links, its snapshots wait, and the evidence counts a third as much (`liveness/remote.go`). If they were the cause the links recover, and they go on.
If not, the node gives its shards away as before. A stream keeps at most 32 KiB unsent in the kernel, so that it leaves the link soon after it stops (`peer/stream.go`).

To excuse every node that sends a snapshot would have let one with a bad link keep its shards for as long as that crawls.

**Cost.** A node with bad links that is sending snapshots keeps its shards for 4.5 s, not 1.5. On the test's links the catching up took about 49 s, and 45 with 1.0.0.
A snapshot that a majority needs never waits, and may still depose its sender. So may others, on a link that takes over 4.5 s to carry what they have queued.

**Test.** `TestSnapshotsWaitBeforeTheirSenderIsBlamed` (`liveness`) and `TestAHeldStreamWaitsUntilItIsLetGoOrHurried` (`node`).
What is left has no script, as it does not show reliably. With the same six snapshots, at 0.5 to 2 Mbit/s and through queues of 4 to 20 s, a sender called itself slow in 5 of 19 runs, and in none of 5 on other links. A snapshot that a majority needs was not tried.
