# beside-old-drops-the-fence

**State.** Fixed. It came with the fix of [restore-before-fast-clocks-waits-for-weeks](restore-before-fast-clocks-waits-for-weeks.md), and was never released.

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A cluster whose time was 20 s ahead of its mended clocks cancelled a write, and was retired. A restore into a cluster with TLS could not see that, and asked for `--beside-old`. With that flag, the cancelled write applied. A proxy's 503 at the old address did the same.

**Cause.** The flag had two meanings: that the old cluster is harmless, and that no client will come. By the second it dropped the wait for the old cluster's time.

**Fix.** It now skips the look for the old cluster, and nothing else. And a node that refuses that look is asked for `/readyz`, with and without TLS and with no token, so a retired cluster needs no flag (`backup/predecessor.go`).

**Cost.** A rehearsal waits for an old cluster whose time was ahead, or is refused, as any restore is, unless it has `--was-ahead 0s`. The words with which a retired node fails `/readyz` must stay as they are.

**Test.** `TestARestoreBesideTheOldClusterWaitsForItsTimeToo` and `TestARetiredNodeIsKnownWithoutItsKeys` in `internal/control/backup`.
