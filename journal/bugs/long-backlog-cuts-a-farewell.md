# long-backlog-cuts-a-farewell

**State.** Fixed in all four libraries. No release had farewells.

**Found by** an independent test of the libraries.

**How it showed.** It is the story of [undone-write-passes-a-later-one](undone-write-passes-a-later-one.md), but 1,100 earlier writes of the scanner were waiting for a dead shard when the cluster was lost. The delivered parcel was "out" again. With 900 it was not.

**Cause.** A farewell lists the writes that have *not* ended, and has room for 1,000. It was cut there, and so said nothing of the writes that had ended behind those. The model's queues were never that long.

**Fix.** A full farewell is followed by another, which is marked `continued` and covers the numbers from its first one on. The stream counts as told only after the last.

**Cost.** After a restore or a recovery, one more round trip for each 1,000 unsettled writes that are ahead of one that has ended.

**Test.** `TestAFarewellCoversALongBacklog` in the model, and its transcript `farewell-continued` for all four libraries. The finder's script passes on real nodes.
