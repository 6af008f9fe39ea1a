# stalled-shard-puts-off-cuts

**State.** Open. No answer is wrong, and the log is still saved. A disaster in such a spell would cost up to 44 s of writes, where the aim is 10.

**Found by** [a run on 120 machines](../fleet-after-the-mends.md#the-backup).

**How it shows.** The continuous backup reads every shard's log every few seconds, but saves no cut for 10 to 40 s. That happened in four spells during ten minutes with no fault, and through most of the faults.

**Cause.** [No cut may fall in a leap](cut-after-a-leap-without-a-lineage.md), and the backup takes an entry for a leap if its shard's time has outrun the stopwatch by half a second.
The run's passes reported such entries, a few shards at a time, on nodes that were starved or that had just taken shards from starved ones. [Its passes](../runs/fleet/mended-2/passes.txt) list them.
We did not trace why those entries outran the stopwatch, and no machine's clock leapt.

Each opens a span of 18 s among over nine nodes. One pass that finds all shards abreast ends it, but that needs every owner's answer within a second. The starved node that opened the span also prevents that.

**Tried.** The proof that shards are abreast now goes by each answer's own time, and no longer by that of the whole pass. That is not enough while one node is starved.
We did not add up answers over several passes, because the cluster's time may stand still between them, and a real leap would then look level.
`bench/fleet/backup-lag` with 18 overloaded nodes on three cores showed no such entry, so there is no script for this yet.

**To try.** An entry could say whether its time outran the stopwatch through a leap, or only because its owner could not vouch for a stall. That needs a new format.
