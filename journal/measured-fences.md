# A fence by time needs a measured gap

An id without a [lineage](lineage.md#ids) shows only by its `seq` that it is from after a restore or a recovery. So the fence must pass the time that the lost nodes had reached.
Three bugs had it end early, and a refused write apply: [slow clocks](bugs/restore-on-slow-clocks.md), and mended ones at [a restore](bugs/restore-of-mended-clocks.md) and [a recovery](bugs/recovery-on-mended-clocks.md).
Each earlier fix asked one more clock, and believed the wall clocks if none objected. But silence is no proof.

| The gap since the last known time is measured by | When |
|---|---|
| the survivor's monotonic and boot clocks | Its machine has stayed up since it last met the owners of all its shards. |
| the boot clock of the backup's machine | The restore runs in the same boot. Each manifest names that boot, and dates it. |
| S3's clock | The backup has not been copied. |
| the operator | `--was-ahead` is given. |

With none of these, the wall clocks are believed, and the three bugs remain.

## A hold was built, and taken out

Without a measure, the map listed the generation as unmeasured. A new write without a lineage got `UNKNOWN` there, until an operator vouched for the clocks with `--was-ahead`. All three scripts passed. [The patch](runs/hold-unmeasured-fences.patch) puts it back.

It stopped every plain HTTP and gRPC client after the usual disaster, on right clocks: a restore from a directory onto new machines, any restore of an older backup from one, or a recovery after a loss of power.
The manual says that `restore` returns when the cluster serves, and that `shard recover` revives the shards. Three sound tests needed the flag, among them that of all older backups.
And the operator whose clocks are wrong unawares gives `0s`, and gets the same wrong answer. One who knows has had `--was-ahead` all along.

Each bug's page has two histories that leave the same bytes and clocks. That promise makes the cluster serve in the sound one.

| Other way | Why not |
|---|---|
| Refuse such ids for good after any disaster | It alone would also close [a start of the lost nodes on fast clocks](bugs/lost-nodes-started-on-fast-clocks.md). But every program that sends no lineage would have to be changed in the midst of the disaster. |
| Hold them after any disaster, measured or not | It stops those programs at every restore. An operator who must always vouch will do so unread. |
| Have the verb refuse until it gets the word | Clusters whose clients all use the libraries would be asked for a promise that they don't need. |
| Answer `NOT_APPLIED` | Clients would issue the write again without end, and the word would need a new fence in every log. |
