# early-removal-spoils-the-old-disk

**State.** Open. 1.3.0 does not have it. It is the price of the fix for [replaced-disk-runs-again](replaced-disk-runs-again.md), and applies in formats 8 and 9.

**Found by** an independent test of that fix, on real nodes.

**How it shows.** n4 is long dead, holds nothing, and is still listed. n2 is started on an empty directory, as when a volume was not mounted. n3 dies during the refill, and n2 gets its own disk back.
Two of each shard's three disks then run and are sound, but the shards stay stopped until n3 returns, or until `shard recover --accept-loss`.

We ran that with a retrying client on each of 32 shards, and with n2 on the empty directory for 6 s.

| Program | After `node do-without n3` |
|---|---|
| 1.3.0 | All 32 shards served. |
| This version | None served. `status` said only that the shards were unavailable, and which nodes were down. |

The recovery needs both n3 and n4 started on empty directories. It listed 29 writes as in doubt, whose ids get `LOST`. All shards served again about 80 s after it began.

**Cause.** Beside a gone node, the owner removes the lost voter before the copy begins (`leavesEarly` in `membership/plan.go`). So a few seconds on the wrong directory cost the node its vote in all of its shards, until they have all been copied again.

**Not tried.** The owner could wait some minutes before that removal, so that a mistake which is soon corrected costs nothing. A reboot in those minutes would then [wait for the dead node](long-dead-node-stops-a-refill.md), as in 1.3.0.

**Test.** `test/known/early-removal-spoils-the-old-disk` is expected to fail. It passes on 1.3.0, and if n4 is removed first.
