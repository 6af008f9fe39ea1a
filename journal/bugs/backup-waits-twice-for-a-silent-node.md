# backup-waits-twice-for-a-silent-node

**State.** Fixed. No answer was wrong, and the backup was sound.

**Found by** [a run on 120 machines](../room-for-a-hot-owner.md#the-backup).

**How it showed.** A zone was cut off at second 641.2, and the continuous backup fell 12.5 s behind. It may be 10 s behind.

**Cause.** A cut is as of its pass's start, when the first owners answer. So it is the latest cut until the next pass has been saved too, and the lag is the sum of two passes and two savings:

| Seconds | Step | What it waited for |
|--:|---|---|
| 6.9 | The pass that met the fault | Silent nodes, and then a look at the cluster |
| 1.1 | Saving its cut | A glance at the cluster, which takes a second while any node is silent |
| 0.2 | The pause after a failure | |
| 3.0 | The next pass | Eight seconds of log |
| 1.4 | Saving its cut | Another glance |

The patience with a node is 3 s, so 6.9 s has two waits too many:

1. A pass did not ask an overdue node about other shards. But once that node's request had timed out, it no longer counted as overdue. If a shard still lacked its answer, the pass asked the node again as a follower, and waited 3 s more.
2. A pass with late shards ended with a look at the cluster, which waits for silent nodes and for other looks. The cut then asked the same question again.

The run recorded each pass, but not each request, so the first point is inferred. One live owner had taken 1.9 s to answer, nine shards stayed late, the pass ended with a time-out, and the backup's machine had next to no traffic in its sixth second.
The records can't say how much of the 6.9 s was the look.

**Fix.** A pass neither asks nor awaits a node whose request has timed out in it (`backup/ask.go`). The look now follows the cut, and is left out if the cut's glance has renewed the view (`backup/cuts.go`).

**Cost.** If one request to a slow node times out, the pass no longer waits for another to the same node. The patience still grows from pass to pass until such a node is heard. No write's path changed.

**What is left.** Each glance still takes a second while a node is silent, and a pass still waits 3 s for a failover. With the fleet's other figures that makes 8 to 9 s, which leaves little room.
In [the next run](../fleet-in-format-10.md#the-backup) the lag at the zone's cut was 10.6 s, as [the pass before it was slow](backup-lags-while-images-are-renewed.md).

**Tests.** `TestAPassDoesNotAskAgainANodeThatItGaveUp`, `TestAPassDoesNotAwaitANodeThatItGaveUp` and `TestTheGlanceOfACutSparesALatePassItsLook` in `backup` each fail without the fix.
The earlier tests had an endless patience, or only asked that a pass ends at all.
`bench/fleet/backup-lag` ran twelve nodes on two crowded cores, in turn. The longest lag while its zone was cut off was 5.8 and 7.6 s before, and 5.1 and 4.9 s after.
