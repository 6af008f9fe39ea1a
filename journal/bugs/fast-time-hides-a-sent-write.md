# fast-time-hides-a-sent-write

**State.** Fixed for the writes that this version queues, in format 8 too, but for the cases under "What is left". Version 1.3.0 has every form.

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

**Second fix,** since removed. A search showed the owner a floor that lay in the future, and the owner noted that in its log.

**A third form** was found on real nodes by [an independent test](../runs/imports-and-outboxes.md). In step 3, a copy of the file from *before* step 1 sends the write. That copy has no floor in the future, so its search left no note,
and the newer copy applied the write again. **Third fix,** since removed: a floor that was later than the restore and than every recovery of its shard sent the search back to the restore.

**Four more forms** remained. The write's own shard was recovered after the right time had passed the floor. A second restore followed. A recovery kept only the write's follow-up. Or the stream table folded the stream, while a fast id made the write look young.

**Last fix.** [A floor keeps its lineage](../outbox-floors.md#a-floor-keeps-its-lineage), and holds only in a history that has its record. Otherwise it falls to the time at which that lineage ended. This one rule replaces the second and third fixes.

**Fix in format 10.** The map has [exact dates](../outbox-floors.md#exact-dates) of all restores and recoveries, and the rule has no exception. That ends the last three items below, unless a recovery or a backup was made before the upgrade.

## What is left

- **A write that 1.3.0 queued** keeps its floor, which may be a time. `test/known/fast-time-hides-a-sent-write` shows the double in the model. Take two histories with a floor F, one record of the stream at H below F, and a lost claim.
  In the first, H is an earlier write's id, and F is the right time at which this write was queued. In the second, F was a fast time, the device's clock was as fast, and H is this write's id. Once the right time has passed F, the file and the shard are alike in both.
  The write must be sent in the first, and not in the second. Only giving up every such backlog after a recovery would be safe.
- **Nodes of 1.3.0** name no lower floor, so every form but the first stays until the nodes are upgraded.
- **The cluster has forgotten the write's id,** as its stream table has folded the stream, or as format 8 has no table. If the map has no date for the end of the floor's lineage, the device's clock then decides,
  [as for a write without a floor](lost-claim-doubles-a-follow-up.md). In format 8, a fast id from another shard can also make a write with a sound floor look young.
- **The same, and a copy of the file then sends more writes of that stream below the floor, and a restore follows the recovery.** The stream then seems to have begun after its claims were lost, so the owner leaves the floor alone.
  That also happens if only the write's follow-up was kept. [An attempt](../runs/floors-without-the-exception.patch) drops this exception. But then every ordinary restore of a cluster that was ever recovered expires backlogs, and `TestAnIDFromBeforeADroppedFloorIsNoSign` fails.
- **Three disasters, of which the map has kept too little.** Both cases are the price of [a fix for right clocks](lowered-floor-expires-a-backlog.md).
  In one, the floor's lineage already has a recovery, a further recovery sets the time back, another loses the claim, and the cluster is restored after the right time has passed the floor.
  In the other, a recovery is made while the time is fast, a second sets the time back, a third loses the claim, and the backup is opened after the right time has passed the first.

`TestThreeDisastersHideNoSentWrite` plays both cases of the last item in the model. Each applies a write twice in format 9, and once in format 10. The two items before it are from reasoning.

## Tests

The stories `fast-time-in-the-opening`, `fast-time-in-an-old-opening` and `fast-id-in-a-backup` apply a write twice without the first form's fix, and so does seed 493 in `TestSeedsThatOnceFailed`.
`fast-time-in-the-file` and `fast-time-in-an-old-file` are for an earlier opening's time. The second and third forms have `floor-dropped-by-a-restore`, `floor-lowered`, `floor-that-an-older-copy-lacks` and the random test's mixes with `setback`.
The stories `floor-passed-before-a-recovery`, `floor-two-restores-ago`, `floor-above-a-follow-up` and `heard-above-a-fold`, and the mixes with `relapse`, fail without the last fix. All four libraries follow their transcripts.

`floors_test.go` in `engine/owner` and `outbox_floor_test.go` in `test` check the owner's answers. `TestAFileRemembersItsFloorsLineage` checks each library's file.
[A script](../runs/imports-and-outboxes/floors.py) plays the forms with a restore on real nodes with fast clocks.
