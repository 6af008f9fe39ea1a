# set-aside-data-cannot-come-back

**State.** Fixed.

**Found by** a reading of the documents, after 1.0.0.

**How it showed.** They told operators to try data that was set aside before they accepted a loss. No verb or steps did that.

**Cause.** A folder that is renamed back is condemned again, by its damage or by the peers' marks.

**Fix.** `waybill salvage`: [Bringing it back](../last-copies.md#bringing-it-back). It brings a map back too, if the folder has one. A cluster that has lost every copy of its map still waits.

**Cost.** Room for a copy of the folder. Writes that were logged after damage to the log, and that the store lacks, stay lost.

**Test.** `test/salvage_test.go`, and `TestSalvageGivesAPrefixAndSaysIfItIsAll` in `internal/storage/wal`.
