# starved-node-holds-writes

**State.** Open. No answer was wrong.

**Found by** [the last independent check of 1.4.0](../runs/promises-1.4.0.md#the-red-run), in the story `starved` with seed 2020.

**How it showed.** One of four nodes shared a processor with 24 busy loops for 10 s, while shards were being moved. Of 143,087 writes, 141 waited over 10 s, and the longest 11.7 s.
The whole story had three cores of a crowded machine, so the cluster may have lacked the spare capacity that the promise needs.

**Cause.** Not traced. The nodes' logs show nothing in those seconds. The fault began under 4 s after another node had returned from 20 s away.
If that node was still catching up, the starved one was needed for the majority of their shards, and giving up ownership could not help. That is a guess.

We later played that on three nodes at 3,000 writes a second. One was paused for 12 or 20 s, and as it woke another shared a processor with 24 busy loops for 15 s.

| The longest wait, s | With the pause | Without |
|---|--:|--:|
| 1.4.0 | 5.2, 8.0, 7.3 | 3.5 |
| With [a round's overhead allowed for](../round-overhead.md) | 5.5, 4.7, 5.3 | 3.0 |

So a peer that is catching up does lengthen the waits. The starved node also took 2 to 7 s to call itself slow, probably because each of its late rounds counts for at most a quarter of a second towards that verdict (`measure` in `liveness/pace.go`). No run passed 10 s.

**Test.** None. Five shorter runs of each of 1.3.0 and 1.4.0, with only that fault and moves, stayed under 7 s.
