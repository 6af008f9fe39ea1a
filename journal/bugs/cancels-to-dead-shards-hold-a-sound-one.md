# cancels-to-dead-shards-hold-a-sound-one

**State.** Open. No answer is wrong. It came with a fix for [undone-write-passes-a-later-one](undone-write-passes-a-later-one.md), which we kept, since a wrong order is worse than a wait.

**Found by** an independent test of that fix.

**How it shows.** After a restore, two nodes of five die just as a device comes back for the first time. It queues writes for dead shards, and then one for a sound shard, which waits:

| Library | Dead shards | Before that fix | With it |
|---|--:|--:|--:|
| Go | 15 | 5 s | 16 s |
| Go | 44 | 5.5 to 17 s | 44 to 48 s |
| Java, Python, TypeScript | 15 | 5 s | 8 s |

**Cause,** by reading. The cancel that stands in for a farewell goes alone, and takes one of the four calls that sound lanes share (`sendLanes`). A lane counts as sound until its first call has failed, which takes 4 s.

**To try.** Give those cancels calls of their own, or batch them. No fix was tried.

**Test.** `test/known/cancels-to-dead-shards-hold-a-sound-one` is expected to fail.
