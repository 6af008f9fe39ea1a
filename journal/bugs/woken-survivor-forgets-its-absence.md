# woken-survivor-forgets-its-absence

**State.** Fixed. It was never released.

**Found by** an independent test of the fixes of the clocks.

**How it showed.** Cluster time is ahead of mended clocks. One replica's machine is suspended, while the others cancel a write and lose their disks. `shard recover` asks nothing, its fence ends too early, and the cancelled write applies.

**Cause.** A node forgets what time it may have missed once it is ready. A suspension makes no round late, so the woken node was ready as soon as it had a time, without having heard any owner.

**Fix.** A node that has lost the time counts as having been away, so each replica must hear an owner again. It also forgets nothing while it holds a replica of a shard that is placed elsewhere, as readiness does not cover that.

**Cost.** A node whose wall clock has jumped ahead by over 2 s, or that was suspended, is not ready for a second after it has found the time. It serves meanwhile.

**Test.** `TestAWokenSurvivorRemembersWhatItMissed` in `internal/verify/sim`.
