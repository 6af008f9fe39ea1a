# An independent test of the store

Three real nodes ran on four crowded cores, each on a disk that can lose power. The first three runs were on 99430f71, and the others on later commits with some of the fixes below.

Each run began on a store that 1.1.0 had written, with long histories, events of 64 KB, trims, deletes, large heads and deadlines. Clients kept their own record of every key, and compared each answer with it.
At the end they read all records with all events, and a fifth or a tenth of them from each node's own replica.

| Keys, shards | Writes | Faults, under load |
|---|---|---|
| 400,000, 16 | 1,244,425 | 24 kills and losses of power during the conversion, of one node or all. As many more during merges, purges and a refill. |
| 150,000, 16 | 425,063 | A flipped bit in an old file, a pack, an index and the manifest. A short table, a missing one, and an old manifest. 256 descriptors with 400 idle connections. A flood of large events, with a full disk and kills. |
| 100,000, 200 | 408,966 | An upgrade after a loss of power, with a short old file on one node and too little room on another. Reads that hung for 20 s. A sector that gave `EIO`. |
| 150,000, 2,000 | 467,674 | Three bad blocks in one old store and one in a new table, with kills and losses of power. Then 22,229 outcomes were looked up. |
| 150,000, 2,000 | 391,126 | The same with the fix for trimmed events, and 18,662 outcomes. No erased text was then found, against about 2,000 events a node in the run before. |

No write was lost or doubled, nothing erased was read again, and no record expired early. Each time, a node that started on damage found it before `/readyz` said yes.
In the third run, a few reads with `max_stale` of 2 s differed from the record. The checker had made them 0.1 s after the last write, and later ones agreed.

**The second run ended in [full disks](../bugs/long-history-keeps-its-room.md)**, so its last check was before the descriptors and the flood.

| Also found | How |
|---|---|
| [trimmed-events-outlive-conversion](../bugs/trimmed-events-outlive-conversion.md) | All files were searched for 1.6 million erased events and 67,000 keys, also of records that expired unread. Compression hid three in four live events from the same search. |
| [snapshot-skips-a-bad-block](../bugs/snapshot-skips-a-bad-block.md) | By reading |
| [follow-up-outlives-erasure](../bugs/follow-up-outlives-erasure.md) | By reading, and then on real nodes. Its fix came after these runs. |

Under load, conversion went at 4 to 8 MB/s a node. Not run: stores of formats 2 and 3, stores with middle levels or beyond memory, and moves between nodes.

## The tests that were replaced

| Test | Verdict |
|---|---|
| The model's tests, `FuzzStage`, `TestErasedRecordsLeaveTheDisk`, reads past other records' cuts | Stricter |
| Spoilt files, a store that is not checked yet, a merge that is put off, merges beside a long one, a purge's reads | As strict |
| `TestUnreadableSectorCostsOnlyItsShards`, changed after it failed | As strict. A real sector fails every read that overlaps it, and one did cost a single shard here. |
| A bad block in a store without shards | Damage to vacated slots is now passed over. Nothing tested that under an open snapshot, and now a test does. |
| Those of Pebble's sublevels, cache, holes and background reads; the check of `Write.Moved` | What they tested is gone. |
| `TestTheDiskIsLevelIfParcelsExpireAsTheyArrive` | Bytes are the right measure. Its records are all of one size, so it missed the long histories. |
| The refusal of a store from before any release | As strict, for the version that is still refused |
| `/readyz?traffic` during the search | **Weaker**, on purpose: a rollout by that probe no longer waits for one node's search. It is a known issue. |
| The planted bug `store-salvages-and-tells-nobody` | It must still be caught, by another promise. |
| The simulator's `awaitSearches`, added after failures | Sound for liveness, as unfound damage is a second fault. Safety is no longer tried with both at that point. |
| `TestPagesAreChargedForTheLargestAnswer` | As strict, together with the owner's test that no answer passes its charge |
