# image-of-many-erasures-passes-the-budget

**State.** Fixed in part. The node keeps to its budget, but such a backup takes minutes.

**Found by** an independent test of [the fix for erased text](erased-text-stays-in-new-images.md), which caused it.

**How it showed.** A node with `--memory 256MiB` had erased 10 million records of one shard. A backup took it from 210 to over 400 MiB. With 30 million no backup ended, and the node rose to 1.7 GiB.

**Cause.** Before it sent a byte of an image, the node put all of the shard's erasures into a map. The worker gave up after 30 s of silence and asked again, while the node went on with the old map too.

**Fix.** The node goes in turns (`store/censor.go`). It reads ahead until it has as many keys of outcomes with text as fit in a 64th of its memory, up to 16 MiB. It then reads the notes from the oldest of those on, keeps what concerns them, and sends those outcomes.
If no outcome has text, it looks at no note. For each 32,768 records that it reads ahead it sends a pulse, at which it also yields to clients, and stops if the worker has gone.

A join on disk would read each note once, but needs room, and a full disk must not stop a backup. A filter of erased keys would take states from records that live.

**Cost.** An image's outcomes are read twice, and its notes once a turn. So that time grows with the square of a shard's erased records that had states.
With 10 million that all had one, and 256 MiB, a backup took 135 s on three crowded cores. The node's peak stayed at 216 MiB. With counters alone it took 8 s, and the peak stayed at 211.

**Test.** `TestAnImageOfManyErasuresTakesLittleMemoryAndIsNeverSilent` in `once`, and `TestOnlyAWholeStreamEnds` in `feed`.
