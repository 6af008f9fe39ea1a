# old-disks-block-recovery

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes to recovery, after 1.0.0.

**How it showed.** A shard and the catalog are recovered from n1. n2 and n3 are then started on their old disks. They kept their old map, and waited for n1, which was up.
`shard recover` refused, as they lacked the latest map. `status` advised `node do-without n1`, and after that the old generation served, without an acknowledged write.

**Cause.** Since [the fix of rival maps](copy-map-takes-over.md), a node left its catalog only for one that works, or that most nodes run on. But the disks that a recovery gives up are a majority, with a catalog of their own.
So they never learnt that they were superseded.

**Fix.** A node takes a map with a later generation of any shard once the survivor and one more node run on it and its catalog works, or an operator says that it is real ([Rival maps](../catalog.md#rival-maps)).
Its replicas are then superseded and wait for nobody, so the advice goes away. And `node do-without` refuses while the named node runs on a later map than one that waits for it.

**Cost.** Old disks that are a majority need `waybill catalog decide real`, as [a rehearsal looks the same](rehearsed-disk-overrules-sound-nodes.md).

**Test.** `TestDisksThatARecoveryGaveUpDoNotServeAgain` in `test`, `TestALoneDisksRecoveryIsNeitherTakenNorIgnored` in `internal/control/catalog`,
and `TestNobodyDoesWithoutANodeThatRunsOnALaterMap` in `internal/control/admin`.
