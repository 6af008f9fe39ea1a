# copied-events-are-not-holes

**State.** Open. It is the part of [sound-replica-too-far-behind](sound-replica-too-far-behind.md) that the fix for bad blocks misses.

**Found by** an independent test of that fix.

**How it shows.** Each disk has once been replaced. Each copy of a shard then gets a bad block, in a different event. The copies do not mend each other, and `shard recover` says that no replica is left.

**Cause.** A snapshot leaves events in the tree: all of a small shard's, and the first 4 MiB of each staged run of a large one. Their packs also have pointers and cuts, so a bad one counts as more than a hole.

**To try.** Put all of a snapshot's events in event files, which small shards would have to share. No fix was tried.

**Test.** `test/known/copied-events-are-not-holes` is expected to fail.
