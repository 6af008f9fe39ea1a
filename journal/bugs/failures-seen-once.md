# failures-seen-once

**State.** The seeds are explained, and their causes fixed. The flipped bit and the stalls did not come again.

**Found by** the simulator, a test of the store and a long bench. Each was seen once, and left.

**The seeds.** A seed replays only on its own commit, so a pass on a later one says nothing. Each was run where it had failed, and again with a fix.

| Seed | Fails at | Cause | Passes with |
|---|---|---|---|
| 5000000007800800142 | `1a447ef` | [A delivery had a fixed size](../follow-ups.md#how-we-know), so a backlog drained too slowly. | a delivery of a 32nd of the backlog, and not with the next row's fix |
| 5000000007800800201 | `1a447ef` | [Reads handed on an old rank](../follow-ups.md#how-we-know), and shut out writes. | `da59f31` alone, and not with the last row's fix |
| 8000000000000002367 | `73982ab` | [Old ids shut out new writes](old-ids-shut-out-new-writes.md). This was still there. | that fix alone |
| 8000000000000005819 | `e36c6c3` | Going by its fix, a replica in doubt waited for one that a bad block had silenced. | the next commit, `48382d7` |

**`TestFlippedBitIsHarmlessOrDamage`** [once needed a third start](../bugs.md#a-start-forgot-a-table-that-had-just-been-found-bad). It passed 173 runs on two crowded cores.
We also flipped a bit in every 11th byte of every table. Then we did so in every 23rd, before and after the store's merges, with each start held up so that Pebble's own look at the tables came before the salvage.
The second start always gave the right data or called the store damaged. So the cause is still unknown. The test is strict, and will show it if it comes back.

**Stalls of 6 and 10 s under churn** came [in the third minute of one run](../runs/faults.md#ten-minutes-and-ten-windows) at 200,000 writes a second, and not in the runs of the commits before and after.
We had cores only for a tenth of that rate. In four minutes the longest wait on a clean link was 0.35 s. That does not clear the store at the full rate.

    waybill bench --rate 20000 --duration 4m --window 1m --churn 50

**Test.** Three old fixes now have tests, and each was seen to fail without its fix.

| Fix | Test |
|---|---|
| `f730d10`: a message found no room behind those held for a sync | `TestMessageAfterTheSyncIsNotLostBehindThoseHeld` in `internal/engine/consensus` |
| `f78223b`: `init` returned while a shard had no owner | `TestReadyNodesAreNotEnoughWhileAShardHasNoOwner` in `internal/control/admin` |
| `f252553`: a recovery of 10 GB panicked in the tool | `TestRecoveryWaitsForANodeThatLagsBehindTheMap` in `internal/control/backup` |
