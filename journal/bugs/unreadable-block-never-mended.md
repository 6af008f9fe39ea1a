# unreadable-block-never-mended

**State.** Fixed.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** One sector of one node's disk becomes unreadable (EIO, which is how a real disk reports a bad block), and the node
is started by its usual command. If the sector is in the log (WHERE=log, the default), in the store's lists (WHERE=lists)
or in a table that the store reads as it opens (WHERE=footer), the node neither salvages nor sets its data aside.
It fails and starts again every second, for ever, and its shards stay one replica short.

**Cause.** Only the scrub took `EIO` for damage, and only in a segment. Elsewhere it was a plain error, for which a node only starts again.

**Fix.** A read that goes on giving `EIO` while the disk returns others (`node/sector.go`) is damage, at the lowest layer, so all that follows is what follows a flipped bit:

- The store's file system reports it as Pebble does a failed checksum (`store/disk.go`). That covers reads, merges, snapshots, the lists and the manifest.
- The log reads the page as garbage (`wal/unreadable.go`). That is harmless among stale bytes, and damage anywhere else.
  A page stays bad for the rest of the recovery, or one that came back at the second look would pass for a torn write.
- An identity that can't be read is one that fails its checksum.

The catalog's files and the list of revoked tokens already took any failed read for damage.

The first version of this fix caused [a loss](unreadable-tail-loses-writes.md) and [an outage](passing-read-errors-empty-nodes.md), and [left out folders](unreadable-folder-never-mended.md).

**Cost.** See those.

**Test.** `TestUnreadablePageIsNeverCutOff` (`wal`), `TestUnreadableFileIsHarmlessOrDamage` and `TestUnreadableSectorCostsOnlyItsShards` (`store`),
`TestUnreadableIdentitySetsTheDataAside` (`directory`) and `TestReadThatFailsOnceIsNoBadSector` (`node`).
