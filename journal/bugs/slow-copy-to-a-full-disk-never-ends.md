# slow-copy-to-a-full-disk-never-ends

**State.** Open. It is the hang of [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md), over a slow link. 1.0.0 has it too.

**Found by** an independent test of that bug's fix, which has since been undone.

**How it showed.** A shard of 40 MB was moved at 1 MB/s to a node with 25 MB free. Its snapshot failed every 32 s, the move still waited after 130 s, and `status` said healthy.

**Cause.** Nothing calls off a move that does not fit.

**What was tried.** The node's word that it had no room. That lasted for 10 s, and so lapsed during each try. A next fix should keep it until a snapshot has been stored or none is wanted, and must not [empty the node](one-full-node-fills-the-others.md).

**Test.** `test/known/move-waits-for-a-full-disk` shows the hang, on a fast link, and is expected to fail.
