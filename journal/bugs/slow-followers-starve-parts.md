# slow-followers-starve-parts

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** With syncs of 1.5 s on two nodes of three, one write with a part that nobody else wanted was told `LOCKED` 59 times in 90 s, and never ended.

**Cause.** The home dropped each attempt after a second, which grew only with its own node's delay. The vote needed a commit of the slow nodes.

**Fix.** An attempt lives while its shards answer, and needs no client meanwhile: see [the rules that replaced the timer](../locks-by-evidence.md). The write now applies in 7 s.

**Cost.** A prepare that waits is sent again twice a second. A write may apply after its client was told `LOCKED`, as after any `UNKNOWN`.

**Test.** `TestWritesWithPartsMakeProgress` in the simulator, and `TestAnAttemptOutlastsItsClientsCallWhileItsShardsAnswer` in `owner`.
