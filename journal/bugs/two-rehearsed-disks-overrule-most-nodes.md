# two-rehearsed-disks-overrule-most-nodes

**State.** Fixed.

**Found by** reading the code, and then shown on five nodes.

**How it showed.** A recovery is rehearsed on a copy of the stopped n3. n2 and n3 are then started on the rehearsal's disks, which make up a working catalog.
n1, n4 and n5 took its map within seconds, and an acknowledged 4040 read 40.

**Cause.** Two nodes on a working catalog were proof that a recovery is real, however many ran on the node's own map.

**First fix.** No fewer nodes must run on the other map than on the node's own, itself included (`catalog/choice.go`). Otherwise it is [disputed](rehearsed-disk-overrules-sound-nodes.md).

**Its cost.** After a real recovery, old machines that return together and outnumber the rest need `waybill catalog decide real`, also if the new catalog works.

**What that left.** Two such disks are believed by one or two sound nodes that reach no others: a real recovery looks the same. And if they are a majority of a shard in the rehearsal, they serve it from the rehearsal's data until they are stopped,
also to the clients of a sound node that holds no replica of it and has yet to hear of their map.

**Fix.** [The lineage](../lineage.md) counts no heads: a node follows a recovery only if its own disk answered it. The two disks get no packet from the sound node, so after their start they wait for it for good.
If they never stopped, and clients are sent to them, they are simply the rehearsal.

**Test.** `TestTwoRehearsedDisksServeNothing` in `test`, its story in `internal/control/catalog`, and `TestRehearsalSeeds` in `internal/verify/sim`.
