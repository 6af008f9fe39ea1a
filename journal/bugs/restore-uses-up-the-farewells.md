# restore-uses-up-the-farewells

**State.** Fixed in all four libraries. No release had farewells.

**Found by** an independent test of the libraries.

**How it showed.** It is the story of [undone-write-passes-a-later-one](undone-write-passes-a-later-one.md), but the scanner was switched on while the restore ran. Its old file was put back later, and the delivered parcel was "out" again.

**Cause.** A farewell is given up after eight failed calls, so that one dead shard can't stop all writes. But every restore and recovery has a fence, behind which shards answer `RESTORING` for about a minute.
So a device that was online then always gave its farewells up. The model's shards had no such fence.

**Fix.** While any shard answers `RESTORING`, farewells are tried again without limit. Writes must not wait for that, since only some shards may be fenced, and after mended clocks for long.
So until a stream's farewell is made, the file cancels a new id of that stream in each shard before it sends a later write there. An older copy's search takes the cancel for a sign, and ends the write as expired.
The cancel is made only once the file has no unsettled write of that stream for the shard, so it is no false sign of the file's own. A cancel that gets no answer in eight calls holds the write no longer.

| Other design, weighed by reasoning | Why not |
|---|---|
| Wait out the fence. | After a recovery, writes to sound shards would wait for as long as another shard's fence lasts. |
| Cancel, and give the farewell up. | A scanner has about one write for each shard, so each would take up to 16 cancels until its next start. |

**The figures.** The model has three new mixes with fences. In 3,000 seeds of each, 325 had a write out of order before the fix, and none has now. Unsent writes that ended as expired went from 353 to 339, of 268,000 writes.

**Cost.** Nothing in daily use. While a farewell's shard is fenced, the device asks it every 2 s if it has writes, and its first write to each other shard waits for one round trip for each such stream, of 16 at most.
If a *newer* copy of the file is opened after an older one has made such a cancel, its unsent writes of that stream and shard end as expired.

**What is left.** A cancel is made only in the shard of a write's own key, and not in those of its parts.

**Test.** The stories `farewell-outlasts-a-restore`, `cancel-for-a-farewell` and `cancels-for-a-farewell-are-dropped`, whose transcripts all four libraries follow, and the mixes with `fences`. The case `outbox-undone-behind-a-fence` has each library make the cancel on real nodes. The finder's script passes too.
