# slow-copy-to-a-full-disk-never-ends

**State.** Fixed with [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md), whose hang it was over a slow link. 1.0.0 has it too.

**Found by** an independent test of that bug's fix, which has since been undone.

**How it showed.** A shard of 40 MB was moved at 1 MB/s to a node with 25 MB free. Its snapshot failed every 32 s, the move still waited after 130 s, and `status` said healthy.

**Cause.** Nothing calls off a move that does not fit.

**Fix.** The node reports the shard until it has been stored, or has not been sent for two minutes, however long a try takes. The balancer calls the move off, or sends it elsewhere.

**Test.** `TestMisfitIsReportedUntilItFitsOrIsNoLongerSent` in `internal/node`.
