# first-result-skips-a-farewell

**State.** Fixed in all four libraries. No release had farewells.

**Found by** the outbox's model, at seed 2974 of `late sleep restore undo tables parts putback` with unlinked dice. It was not tried on real nodes.

**How it showed.** It is the story of [undone-write-passes-a-later-one](undone-write-passes-a-later-one.md). But the undone write was the first that its file had a result for, and that answer came while the device was out of touch, just before the restore.

**Cause.** A device settles writes only while it is in touch, so this one was settled after the next greeting. A file with no earlier results then noted that it owed no farewell under the present lineage, which was already the restored cluster's.

**Fix.** It notes the lineage that it knew when the answer came.

We first took the lineage of the write's id, which needs no new field. That also made a farewell for each first write that had merely outlasted a disaster, and exceeded three of the model's bounds on expired writes. With the fix, the model's count is as before.

**Cost.** One more field for each unsettled write in memory. A first answer that itself tells of a new lineage causes one farewell that is not needed.

**What is left.** By reading, an answer that is on its way throughout a restore, and arrives after the next greeting, still counts under the new lineage.

**Test.** The story `first-result-before-a-restore`, whose transcript all four libraries follow, and that seed in `TestSeedsThatOnceFailed`.
