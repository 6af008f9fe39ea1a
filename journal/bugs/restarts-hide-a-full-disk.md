# restarts-hide-a-full-disk

**State.** Open. It is the hang of [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md), under writes. 1.0.0 has it too.

**Found by** an independent test of that bug's fix, which has since been undone.

**How it showed.** A shard of 19 MB was moved to a node with 12 MB free, under 15 writes a second. The node failed about 30 times in 90 s, and the move still waited.

**Cause.** Each try fills the disk, so the log fails and the node starts again. It answers in between, so it is not replaced as a silent one.

**What was tried.** The node's word that it had no room. That was only in memory, so each start had the balancer wait anew. To keep it would have brought [the outage](one-full-node-fills-the-others.md) to busy clusters too.

**Test.** `test/known/move-waits-for-a-full-disk` shows the hang, without the writes, and is expected to fail.
