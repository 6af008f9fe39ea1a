# fast-time-hides-a-sent-write

**State.** Fixed for every time that a node only told. In format 9 it is also fixed where the shards themselves ran fast and a restore set their time back, but for the cases under "What is left". Version 1.3.0 has both forms.

**Found by** [an independent test of the stream table](../runs/stream-table.md).

**How it showed.** The last answer that an outbox heard had a cluster time that was an hour fast. The device queued a write offline, and was backed up.
The time was right again when the device claimed an id and sent the write. A forced recovery then lost the claim.
The backup applied the write a second time, although the first outcome was still kept and the device's clock was right.

**Cause.** A search looks only above a write's floor, and the floor was the latest cluster time that the outbox had heard.
A claim ignores a floor that is far ahead, because an id above it would be refused. So the write got an id below its own floor, where the backup's search could not see it.
An id that was made from a fast time, and never arrived, became a floor in the same way. The floor also bounds a write's age, so a fast one made an old write look young.

**A first fix** kept only the time of an *earlier* opening out of the floor. It left the form of 1.3.0, in which one opening hears the time and queues the write.

**Fix.** [A floor is the last id that the write's own shard has recorded for its stream](../outbox-floors.md), and never a time. That shard refuses every lower id of the stream,
so no copy of the file can hide a write below the floor, whatever time it is told. The nodes need no change, and the files have no new field.

**A second form.** The shard's refusal lasts only as long as the floor's record. So a write still applied twice if all of these happened, in this order:

1. Most nodes' clocks are fast by over a minute and a half, and a shard records one of the outbox's ids.
2. The same opening has another write for that shard without an id, and its file is backed up.
3. A restore drops that record, and sets cluster time back. The write gets an id below its floor, and applies.
4. A forced recovery loses that write's claim, and the backup is opened.

**Second fix,** in format 9. The outbox searches before it gives the id of step 3, and so shows the owner a floor that lies in the future. [The owner notes that](../outbox-floors.md#a-floor-that-a-restore-has-dropped) in its log, and starts the backup's search lower.

**A third form** was found on real nodes by [an independent test](../runs/imports-and-outboxes.md). In step 3, a copy of the file from *before* step 1 sends the write. That copy has no floor in the future, so its search left no note,
and the newer copy applied the write again. **Third fix:** if a floor has no record, and is later than the restore and than every recovery of its shard, the search [begins at the restore](../outbox-floors.md#a-floor-that-an-older-copy-lacks).

**What is left.**

- The third form stays if the write's own shard is recovered after the right time has passed the floor. `test/known/fast-time-hides-a-sent-write` shows that in the model.
  The owner then has the same records as if the floor had been recorded after the restore and dropped by that recovery. Only the file could tell the two apart, by keeping each floor's lineage. That is not built.
- A second restore hides the third form's write again, as the search begins at the latest restore.
- Nodes in format 8 note nothing, so the second form stays until the upgrade is finalized.
- A write that 1.3.0 queued keeps the floor that it has, since a file does not say whether a floor is a time or an id.
- The recovery of step 4 may also lose the write and the note, but keep the write's follow-up in another shard. The backup then repeats the follow-up. The shard is in the same state as after an ordinary recovery that has dropped the floor's record, so only a note in each target could tell. That is not built.
- A full stream table may fold the note's row. That matters only if the floor is later than every id that the table has folded.

The second restore and the last two cases are from reasoning, and have no script.

**Test.** The stories `fast-time-in-the-opening`, `fast-time-in-an-old-opening` and `fast-id-in-a-backup` apply a write twice without the fix, and so does seed 493 in `TestSeedsThatOnceFailed`.
`fast-time-in-the-file` and `fast-time-in-an-old-file` are for an earlier opening's time. All four libraries follow their transcripts.
For the second form there are the stories `floor-dropped-by-a-restore` and `floor-lowered`, the random test's mixes with `setback`, `floors_test.go` in `engine/owner`, and `outbox_floor_test.go` in `test`.
The third form has the story `floor-that-an-older-copy-lacks` and `TestASearchFindsAnIDThatACopyWithoutTheFloorHasGiven`. [A script](../runs/imports-and-outboxes/floors.py) plays the last two forms on real nodes with fast clocks.
