# sound-replica-too-far-behind

**State.** Fixed for copies that lack only events, whether by holes or by bad blocks among their events. Open for bad blocks among heads, cuts and completion records.

**Found by** reading the design for mending [holes](../holes.md).

**How it showed.** Two copies of a shard had holes. The third was sound, but had been away for longer than their long logs reached. It mended neither. `shard recover` started from it, and gave up the later writes.

**Cause.** A damaged replica completes an older snapshot from its own long log (`AppliedSince` in `core/mend.go`), and had no other source.

**Fix.** It [gets just the missing events](../holes.md#filling-in-single-events) from the others. If nobody has one of them, a forced recovery starts from the damaged copy with the longest log, and gives up only that event.

**Bad blocks.** Most of a store's bytes are in event files, and a bad block there takes nothing but events. So such a shard now counts as one with holes, and is filled in and recovered in the same way (`store/salvage.go`).
That also mends a shard whose copies all have such blocks, and saves the rest of a shard that has one replica. Two things had to change for it:

- Merges used to pass over every bad block of a lost shard. They now report one in its heads or completion records, and the shard then has no remains.
- A merge of event files looks at no pointer. If it passed over a bad block, a deleted event of an older file could take the place of the lost one. So no such merge runs while the node has a shard of this kind.

**What is left.** A copy with a bad block among its heads or completion records may lack anything, so only a snapshot mends it. If a majority have such blocks in one shard, and the sound copy is beyond their long logs, a recovery starts from the sound one,
and says from when writes may be missing. The damaged copies may still have most of those writes. To join them, a store would have to remember the range of keys that it has lost, through all later merges, and take those rows from a copy that has applied exactly as much.
To take the rows from the old copy instead would mix two moments, and could apply a retry or a follow-up twice.

**What was tried.** With [this patch](../runs/lost-rows-from-another-copy.patch), a store remembers the range of keys of a shard's bad packs of heads. It takes those rows from a copy that has applied no less,
if its own log shows that no entry between the two changed any. One mended copy then mends the others. These are runs of the script below, on real nodes:

| The two bad packs | Result |
|---|---|
| Heads, each the only one of its checkpoint | The later write was kept, in 3 of 3 runs. In two of them the copies were an entry apart. |
| Heads, of which one shared its checkpoint with other records | Given up, as before. That pack reached from `parcel` to a private record, and so took in the other's key. |
| Heads, both with other records | Given up, as before. |
| Completion records, as in the script itself | Given up in 4 of 4. The patch does not join those. |

**Why it is not in.** A pack has few heads, but its range has every key between them. In a small shard, or in a checkpoint, that is nearly the whole shard, so two ranges overlap and most entries touch them. It would help only in the bottom level of a large shard.
It also needs a new query between nodes, and forgets the range at the next restart. To do better, the copies would have to judge each key by itself, by the filters of the bad tables.

The same holds for a bad block that may have had a cut. Other bad blocks among the events in the tree [cost only those events](copied-events-are-not-holes.md).

Version 1.4.0 knows nothing of such shards, and merges past their bad blocks. If a node goes back to it while one is damaged, and is upgraded again, the shard still counts as one with holes. That was seen only by reading.

**Cost.** One round trip for each hole. While a shard with a bad event file waits to be mended, its node gains an event file with each checkpoint, and erases nothing from those of an unfinished merge.

**Test.** `TestAReplicaBeyondTheLongLogFillsTheHolesOfTheOthers` and `TestHolesAreNotFilledFromAnEarlierHistoryOfTheirName` on real nodes. They delete the long logs, in place of waiting for them to move on.
`TestCopiesWithBadBlocksInEventFilesMendEachOther` has bad blocks, and so do `TestABadBlockInAnEventFileCostsOnlyItsEvents` and `TestNoRunsAreMergedOverABadBlockOfAShardWithRemains` in `store`.
`test/known/sound-replica-too-far-behind` shows what is left, and is expected to fail.
