# old-disks-block-recovery

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes to recovery, after 1.0.0.

**How it showed.** A shard and the catalog are recovered from n1. n2 and n3 are then started on their old disks. They kept their old map, and waited for n1, which was up.
`shard recover` refused, as they lacked the latest map. `status` advised `node do-without n1`, and after that the old generation served, without an acknowledged write.

**Cause.** Since [the fix of rival maps](copy-map-takes-over.md), a node left its catalog only for one that works, or that most nodes run on. But the disks that a recovery gives up are a majority, with a catalog of their own.
So they never learnt that they were superseded.

**Fix.** A node that waits for a peer's word on its disk takes a map with a later generation of any shard, if that has it at its address and undoes nothing of its own map (`catalog/rival.go`).
Its replicas are then superseded and wait for nobody, so the advice goes away. And `node do-without` refuses while the named node runs on a later map than one that waits for it.

A node that serves still keeps its map. For all that it knows the other is a rehearsal's, and to take it would give up the real cluster's replicas. So old machines that never rebooted
[go on serving](old-disks-serve-after-recovery.md), also once the survivor is back, unless they [find their successors](old-machines-never-hear-of-recovery.md) at other addresses.

**Cost.** If a rehearsal has recovered a copy of the cluster at the very same addresses, and a disk of that copy is put into the real cluster, nodes that reboot and wait for it take its map. They can't tell that from this case.

**Test.** `TestDisksThatARecoveryGaveUpDoNotServeAgain` in `test`, `TestMostNodesGiveWayToARecoveryOnlyIfTheyDoubtTheirDisks` in `internal/control/catalog`,
and `TestNobodyDoesWithoutANodeThatRunsOnALaterMap` in `internal/control/admin`.
