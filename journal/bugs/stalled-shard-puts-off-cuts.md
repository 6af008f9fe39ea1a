# stalled-shard-puts-off-cuts

**State.** Fixed in part. No answer is wrong, and the log is still saved. A disaster in such a spell would cost up to 44 s of writes, where the aim is 10.

**Found by** [a run on 120 machines](../fleet-after-the-mends.md#the-backup).

**How it shows.** The continuous backup reads every shard's log every few seconds, but saves no cut for 10 to 40 s. That happened in four spells during ten minutes with no fault, and through most of the faults.

**Cause.** [No cut may fall in a leap](cut-after-a-leap-without-a-lineage.md), and the backup takes an entry for a leap if its shard's time has outrun the stopwatch by half a second.
The run's passes reported such entries, a few shards at a time, on nodes that were starved or that had just taken shards from starved ones. [Its passes](../runs/fleet/mended-2/passes.txt) list them.
No machine's clock leapt. The simulator shows two causes:

1. An heir counts its stopwatch from when it got the last entry, and a starved owner's entries come late. Most of the run's spans were on such heirs.
2. A node that stands still for over a second, again and again, leaves some of those stalls out of its stopwatch. Among over nine nodes its old rows still count, so it probably votes before it has fresh ones.

Each opens a span of 18 s among over nine nodes. One pass that finds all shards abreast ends it, but that needs every owner's answer within a second. The starved node that opened the span also prevents that.

**Tried.** The proof that shards are abreast now goes by each answer's own time, and no longer by that of the whole pass. That is not enough while one node is starved.
We did not add up answers over several passes, because the cluster's time may stand still between them, and a real leap would then look level.
`bench/fleet/backup-lag` with 18 overloaded nodes on three cores showed no such entry.

**Fix,** for the first cause. A node follows how its own time keeps to its stopwatch (`core/steady.go`). When it gives a backup the log, its own entries open no span unless its own time has lately outrun that.
That needs no new format, and costs a write nothing. An entry that is read from another node, or after the shard has moved again, is judged as before.

In [the next run on 120 machines](../room-for-a-hot-owner.md#the-backup) no entry passed for a leap. The lag still reached 12.5 s when a zone was cut off, as [a pass waited twice for silent nodes](backup-waits-twice-for-a-silent-node.md).

**What is left** of the leaps is the second cause. Until it hears from the others, such a node can't tell its stall from a leap. It could say afterwards that their rows bore its time out.

**Tests.** `TestTheHeirOfAStarvedOwnerPassesForNoLeap` finds a span of 18 s without the fix. `test/known/stalled-shard-puts-off-cuts` shows the second cause, and is expected to fail.
