# old-disks-refuse-recovered-map

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix of rival maps](../catalog.md#rival-maps), after 1.0.0.

**How it showed.** After a recovery from n3, n1 and n2 start on their old disks. They kept their old map, and `status` advised `node do-without n3`. After that a read gave 40 where 4040 was acknowledged.

**Cause.** That of [old-disks-block-recovery](old-disks-block-recovery.md): the old disks are a majority, with a catalog of their own.

**Fix.** As told there: once the survivor runs, the old disks take its map, or serve nothing until an operator decides.

**Cost.** As told there.

**Test.** `TestDisksThatARecoveryGaveUpDoNotServeAgain` in `test`, and `TestALoneDisksRecoveryIsNeitherTakenNorIgnored` in `internal/control/catalog`.
