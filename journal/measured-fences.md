# A fence by time needs a measured gap

An id without a [lineage](lineage.md#ids) shows only by its `seq` that it is from after a restore or a recovery. So the fence must pass the time that the lost nodes had reached.
Three bugs had it end early, and a refused write apply: [slow clocks](bugs/restore-on-slow-clocks.md), and mended ones at [a restore](bugs/restore-of-mended-clocks.md) and [a recovery](bugs/recovery-on-mended-clocks.md).
Each earlier fix asked one more clock, and believed the wall clocks if none objected. **The missing rule is that silence is no proof.**

| The gap since the last known time is measured by | When |
|---|---|
| the survivor's monotonic and boot clocks | Its machine has stayed up since it last met the owners of all its shards. Its note of the time remembers if not. |
| the boot clock of the backup's machine | The restore runs in the same boot. Each manifest names that boot, and dates it. |
| S3's clock | It does not make the cut over a minute younger than the wall clocks do, as it would a copy's. |
| the operator | `--was-ahead` is given. |

With none of these, the map lists the generation as unmeasured. A write or a cancel without a lineage that would be decided gets `UNKNOWN` there, until `waybill shard fence` gives the word.
That answer claims nothing, so nothing is logged, and the word can come at any time. Recorded ids, look-ups and those below the fence are answered as before.

| Other way | Why not |
|---|---|
| Refuse such ids for good after any disaster | It alone would also close [a start of the lost nodes on fast clocks](bugs/lost-nodes-started-on-fast-clocks.md). But every program that sends no lineage would have to be changed in the midst of the disaster. |
| Hold them after any disaster, measured or not | It stops those programs at every restore. An operator who must always vouch will do so unread. |
| Have the verb refuse until it gets the word | Clusters whose clients all use the libraries would be asked for a promise that they don't need. |
| Answer `NOT_APPLIED` | Clients would issue the write again without end, and the word would need a new fence in every log. |

**Cost.** Programs that send no lineage can't write after a restore from a directory on another machine, or of an older backup, or after a recovery from a rebooted survivor, until an operator acts.
