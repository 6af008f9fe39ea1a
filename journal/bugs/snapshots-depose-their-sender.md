# snapshots-depose-their-sender

**State.** Open. 1.0.0 does not have it.

**Found by** an independent test of the fix of [slow-link](slow-link.md), which caused it.

**How it showed.** All three nodes could send 4 Mbit/s, through a queue of 400 ms. One came back and needed six snapshots. The senders called themselves slow two or three times,
and began 12 to 15 snapshots. Nothing was lost. Under load the longest wait was 5.4 and 6.3 s, where it had been 3.9 and 4.7.

**Cause.** A sender's own snapshots make its links late. A node that does more than its peers is given longer (`liveness/remote.go`), but only calls count as work.
The streams of a former leader go on, and the next leader sends the same shards again.

**Fix.** None has been tried. To excuse every node that sends a snapshot would let one with a bad link keep its shards for as long as that crawls.
To end a former leader's streams would restart a snapshot whenever its sender steps down, as it does if the receiver is its only peer and is paused.

**Test.** `test/known/snapshots-depose-their-sender`, which is expected to fail. It does not show in every run.
