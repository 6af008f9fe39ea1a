# backup-waits-for-a-silent-zone

**State.** Fixed. No answer was wrong, and the backup was sound.

**Found by** [a run on 120 machines](../fleet-after-the-mends.md).

**How it showed.** A zone was cut off, and the continuous backup saved no cut for 33 s. It was 55 s behind before it caught up.

**Cause.** A pass over the log asked only the owners in its view. The fleet handed over about 30 shards a second, so most passes missed some, and each such pass counted as a failure.
Every three failures in a row doubled the patience with nodes, which was meant for slow ones. So the patience stood at 30 s when the zone fell silent, and the pass waited that long.

We found three more waits by reading the code. A pass asked only 32 nodes at a time, so 40 silent ones cost it two turns. A question to the cluster tried one node after another in the order of their names, which can be that of their zones.
And a node sent its log within the budget for background work, so each 256 KiB could wait a second behind images.

**Fix.** A pass asks all owners at once (`backup/ask.go`). It asks a shard's other replicas for what the owner does not give, or if the owner is silent for 1.5 s, and it ends when every shard has its answer.
Only silence lengthens the patience. A question goes to three more nodes whenever those that have it are silent, and in no fixed order. The log is outside the budget.

**Cost.** A shard that changes hands may have its last seconds of log sent two or three times. Every node holds its answer until the backup has room to read it. Catching up on the log no longer yields to clients.

**Tests.** `TestAPassTakesEachShardFromWhoeverOwnsItNow`, `TestAPassGetsPastASilentZone` and `TestAQuestionGetsPastSilentNodes` in `backup`, and `TestABackupsLogDoesNotQueueBehindItsImages` in `node`.
No earlier test had shards that kept changing hands. `bench/fleet/backup-lag` does that on twelve nodes, and its longest lag fell from 15.7 s to 5.5 and 5.0 s.
On the fleet, [another cause](stalled-shard-puts-off-cuts.md) still makes the lag pass 10 s.
