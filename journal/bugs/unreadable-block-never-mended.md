# unreadable-block-never-mended

**State.** Fixed.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** One sector of one node's disk becomes unreadable (EIO, which is how a real disk reports a bad block), and the node
is started by its usual command. If the sector is in the log (WHERE=log, the default), in the store's lists (WHERE=lists)
or in a table that the store reads as it opens (WHERE=footer), the node neither salvages nor sets its data aside.
It fails and starts again every second, for ever, and its shards stay one replica short.

**Cause.** Only the scrub took `EIO` for damage, and only in a segment. Elsewhere it was a plain error, for which a node only starts again.

**Fix.** A read that gives `EIO` is tried once more (`node/disk.go`). After that it is damage, at the lowest layer, so all that follows is what follows a flipped bit:

- The store's file system reports it as Pebble does a failed checksum (`store/disk.go`). That covers reads, merges, snapshots, the lists and the manifest.
- The log reads the page as garbage (`wal/unreadable.go`). Calling it damage outright would be wrong: a loss of power can leave an unreadable sector at the end of every node's log
  at once, and those nodes must keep their data. A page stays bad for the rest of the recovery, or one that came back at the second look would pass for a torn write.
- An identity that can't be read is one that fails its checksum.

The catalog's files and the list of revoked tokens already took any failed read for damage.

**Cost.** A disk that fails reads for a while, and takes writes, now costs its node a refill where a restart would have done. If that strikes most nodes of a shard at once,
their data is set aside, though not deleted.

**Test.** `TestUnreadablePageMeansWhatAGarbledOneDoes` (`wal`), `TestUnreadableFileIsHarmlessOrDamage` and `TestUnreadableSectorCostsOnlyItsShards` (`store`),
`TestUnreadableIdentitySetsTheDataAside` (`directory`) and `TestReadThatFailsOnceIsNoBadSector` (`node`).
