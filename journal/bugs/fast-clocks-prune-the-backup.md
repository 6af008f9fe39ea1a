# fast-clocks-prune-the-backup

**State.** Fixed.

**Found by** an independent test of the operators' tools.

**How it showed.** All nodes restarted on clocks that were an hour fast. A continuous backup with `--keep 30m` then deleted a moment of 51 s ago.

**Cause.** `--keep` was measured between the times of cuts, which jump with cluster time.

**Fix.** The latest cut's manifest says how far cluster time was ahead of the backup's own clock, and pruning now adds that to `--keep`.

**What is left.** If the backup's own clock is as fast as the nodes', it takes the jump for an outage, and prunes as it would after one.

**Test.** `TestFastClocksAgeNoCut` in `control/backup/archive`.
