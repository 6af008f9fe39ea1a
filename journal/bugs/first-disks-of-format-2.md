# The first disks of format 2 did not open

**State.** Fixed.

**Found** while making samples of the old formats. A node's directory got the number 2 at `895f0e29`. Within the hour the log gained a checksum in each sector (`984f4fde`) and the store numbered its packs anew (`d735ac5f`), and the number stayed.
Neither 1.0.0 nor 1.1.0 reads the earlier layouts, and that commit has no backup.

**Fix.** [The store's conversion](../old-store.md) reads version 3 too, which took three lines. The log is rewritten at the first start (`node/first_log.go`).

Our first copy of the log began at position 0. Peers' marks have positions, so every node took its own disk for one that had gone back in time. The copy now ends where the original did.

**Test.** `TestDataAndBackupsOfOlderFormatsOpenWhole/2-first` in `test`, and `TestTheFirstLogSurvivesACrashAtEachStepOfItsConversion` in `internal/node`.
