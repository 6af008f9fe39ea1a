# copied-events-are-not-holes

**State.** Fixed, unless the bad block may have had a cut that hides older events. That case is part of [sound-replica-too-far-behind](sound-replica-too-far-behind.md).

**Found by** an independent test of the fix for bad blocks in event files.

**How it showed.** Each disk had once been replaced. Each copy of a shard then got a bad block, in a different event. The copies did not mend each other, and `shard recover` said that no replica was left.

**Cause.** A snapshot leaves events in the tree: all of a small shard's, and the first 4 MiB of each staged run of a large one. Their packs may also have pointers and cuts, so a bad one counted as more than a hole.

**Fix.** To lose a pointer is to lose its events, and no more. Only a lost cut is worse, as deleted events would come back from older segments. But the manifest counts each segment's cuts, and a cut in a shard's oldest segment hides nothing.
So a bad pack of events in a segment that has no cuts, or that is the shard's oldest, now costs only events (`remainsDespite` in `store/remains.go`). A snapshot's rows are in such segments, and so are nearly all events of format 8.

Nothing points to those events, so the heads say what is missing: each position that a history has, and no stretch does. That stays true when merges pass over the bad pack.
The copy is then filled in, or recovered, like one with holes. An empty file, `bad-tree-events-in-slot-N`, keeps that state through a restart.

| Option | Verdict |
|---|---|
| Judge by the segment's census, and find the gaps from the heads | Chosen. It changes nothing that a sound store writes or reads, and also helps the copies that are on the disks already. |
| Put all of a snapshot's events in event files | Not built. Small shards would have to share files, and staged runs rest on each file having one slot. It would change every move and refill. |
| Tell from the pack's range of keys what it held | The range says which records, but not whether they had cuts. It would also have to outlast the merges. |

**What is left.**

- The writes that a snapshot took from its sender's tape get a segment of their own, above its rows. If one of them erased or trimmed anything, a bad pack there costs the copy, until it is merged with those rows.
- Such a copy can't tell a new gap from one that an earlier recovery left. If it has an old one, it needs a snapshot or `shard recover`, which lists that gap again.
- Version 1.0.0 could leave [two events at one position](upgraded-record-swallows-new-events.md). If the newer is in the bad pack and no merge has yet met both, the older takes its place. That was seen only by reading.

**Cost.** None while no block is bad. While such a shard waits to be mended, its node merges no event files, and each page that the copy gives reads its record from the start.

**Tests.** `TestCopiesWithBadBlocksAmongCopiedEventsMendEachOther` on real nodes. In `store`: `TestABadBlockAmongCopiedEventsCostsOnlyItsEvents`, `TestWorseDamageIsNotPassedOverInAShardWithRemains` and `TestABadBlockThatMayHaveHadACutLeavesNoRemains`.
By hand, with the same event spoilt in all three copies, `shard recover` listed that one event, and the shard then served the others.
