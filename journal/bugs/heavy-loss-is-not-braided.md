# heavy-loss-is-not-braided

**State.** Fixed before any release had it.

**Found by** [an independent test](../runs/regions.md).

**How it showed.** Routes between regions lost 8% of their packets. Half of 4,000 writes a second were carried, and the longest wait was 27 s.

**Cause.** A link took no more connections once it lost one segment in 20, as it took that for a full route.
The test found a second cause. A link began to braid only between two flushes, so a backlog that met a new link went on one connection to its end.

**Fix.** The limit is one in 6, and braiding can begin between any two packets. One run of 10 s on crowded cores then carried 3,925 writes a second, with a p99 of 1.6 s and a longest wait of 3.8 s.

**Cost.** [A thin route](thin-route-is-braided.md) gets more connections still.

**Test.** `TestABacklogOnALinkThatLosesMuchIsBraided`, in `peer`.
