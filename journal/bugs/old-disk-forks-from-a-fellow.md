# old-disk-forks-from-a-fellow

**State.** Open. Nothing is lost.

**Found by** the simulator's seed 3000000000000990247, at 3cd7484e.

**How it showed.** n4 had a short run, which n3 went on by, and so counted as having taken part. The link between them was then cut, and n4's disk was put back to before that run.
n4 made up for it in the shards that n3 is not in. When the two met again, they ignored each other.

**Cause.** That of [old-disk-passes-for-a-fork](old-disk-passes-for-a-fork.md), which was thought to need a witness that shares no shard with the disk. But a run takes part as a whole, once any of its replicas does.
So one shard without the witness is enough, while those with it still wait for its word. The other nodes had seen a later run, whose trail left the short one out, as n4 itself had it as idle.

**Not built.** To note which shards a run took part in, and give way if the witness is in none. That changes the table in `identity/judge.go`, where a wrong row joins two histories.

**Way out.** `status` names the two. [Start the old disk's node on an empty one](../../docs/operators/disks.md#a-disk-has-forked).

**Test.** `test/known/old-disk-forks-from-a-fellow`, which is expected to fail.
