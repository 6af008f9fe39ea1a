# settled-with-an-empty-seat-after-a-long-wait

**State.** Fixed.

**Found by** an independent test, after 1.0.0. Its script was lost, and the bug was found again from its name.

**How it showed.** One node with a seat was away for 45 s, in which another's disk was replaced. When the first was back, the shard was `settled` with the second's seat still empty. The next disk cost the catalog its majority.

**Cause.** A node gave up saying that its seat was empty after 40 s without the catalog, and said it again only at its next try, seconds after the catalog had returned. [Raising that limit](settled-while-a-member-stands-back.md) had only moved the gap.

**Fix.** It says so until its member votes. Only `/readyz` keeps the limit, as a catalog that is down must not take nodes from their load balancer.

**Cost.** While the catalog is down and a seat may be empty, no shard is `settled`, and set-aside data is kept unless the disk is filling. `catalog rebuild` ends that.
A member that is no founder counts as such after each start, until it has reached a majority.

**Test.** `TestAnEmptySeatIsWaitedForThroughTheOthersTurns` in `internal/control/catalog`.
