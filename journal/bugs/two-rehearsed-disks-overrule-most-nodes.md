# two-rehearsed-disks-overrule-most-nodes

**State.** Fixed, but for what the two disks themselves answer. They see just what the survivors of a real recovery see when old machines return.

**Found by** reading the code, and then shown on five nodes.

**How it showed.** A recovery is rehearsed on a copy of the stopped n3. n2 and n3 are then started on the rehearsal's disks, which make up a working catalog.
n1, n4 and n5 took its map within seconds, and an acknowledged 4040 read 40.

**Cause.** Two nodes on a working catalog were proof that a recovery is real, however many ran on the node's own map.

**Fix.** No fewer nodes must run on the other map than on the node's own, itself included (`catalog/choice.go`). Otherwise it is [disputed](rehearsed-disk-overrules-sound-nodes.md).

**Cost.** After a real recovery, old machines that return together and outnumber the rest need `waybill catalog decide real`, also if the new catalog works.

**Left.** Two such disks are believed by one or two sound nodes that reach no others: a real recovery looks the same. And if they are a majority of a shard in the rehearsal, they serve it from the rehearsal's data until they are stopped,
also to the clients of a sound node that holds no replica of it and has yet to hear of their map.

**Test.** Its story in `TestStoriesOfRivalMaps` in `internal/control/catalog`.
`test/known/two-rehearsed-disks-overrule-most-nodes` shows what is left, and is expected to fail.
