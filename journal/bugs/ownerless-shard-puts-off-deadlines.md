# ownerless-shard-puts-off-deadlines

**State.** Open. Records are only late, and reads show their later deadlines.

**Found by** [an independent test](../runs/time.md).

**How it shows.** A shard has no owner, and all its replicas restart meanwhile. Its deadlines are put off by all that time, 52 s in that test, though half of the nodes have run throughout.

**Cause.** Only the replicas' processes know how old the shard's last entry is.

**Options.** None was built.

- A replica could count the time for which its process was stopped, by its boot clock. One faulty clock and a start on fast wall clocks would then erase records early, without bound.
- Rows could say since when each node has kept the time steadily, and the odometer count all that half of them vouch for. That dates the entry by its maker's clock, [which a machine that stood still has too early](../time.md#what-befalls-a-minority). It would need the replicas' own last notes of the time as a bound.

**Test.** `test/known/ownerless-shard-puts-off-deadlines` is expected to fail.
