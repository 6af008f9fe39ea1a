# burst-livelocks-a-hot-part

**State.** Fixed at a fixed delay. With default settings the script passes too, but the rate after a burst has not been measured on a quiet machine.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** After one burst of 15,000 writes, a record that had taken 43 writes with parts a second took 4 or 5. Unrelated writes in its shard nearly stopped.

**Cause.** The record's prepares took all of the shard's places for waiting calls. An older prepare then ended the holder's lock, and was itself refused for want of a place. With default settings, the thousands of retries a second also made the nodes slow their rounds.

**Fix.** One record has at most 256 prepares waiting, and an older one takes the youngest's place. A lock's end is asked for only by a prepare that has a place, and not before the lock's own vote has left. Writes without a place are told to come back as fast as the record can take them.

**Cost.** A write without a place may be told to wait for up to 4 s. [The journal](../locks-by-evidence.md#figures) has the rates, and says what was not measured.

**Test.** `TestOneRecordsQueueKeepsTheOldestAndLeavesRoomForOthers` and `TestWritesWithoutAPlaceAreToldToComeBackInTurn` in `owner`.
