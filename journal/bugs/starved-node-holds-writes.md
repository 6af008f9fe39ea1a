# starved-node-holds-writes

**State.** Fixed. No answer was wrong.

**Found by** [the last independent check of 1.4.0](../runs/promises-1.4.0.md#the-red-run), in the story `starved` with seed 2020.

**How it showed.** One of four nodes shared a processor with 24 busy loops for 10 s, while shards were being moved. Of 143,087 writes, 141 waited over 10 s, and the longest 11.7 s.
The whole story had three cores of a crowded machine, so the cluster may have lacked the spare capacity that the promise needs.

**The first guess.** The nodes' logs show nothing in those seconds. The fault began under 4 s after another node had returned from 20 s away.
If that node was still catching up, the starved one was needed for the majority of their shards, and giving up ownership could not help. That is a guess.

We later played that on three nodes at 3,000 writes a second. One was paused for 12 or 20 s, and as it woke another shared a processor with 24 busy loops for 15 s.

| The longest wait, s | With the pause | Without |
|---|--:|--:|
| 1.4.0 | 5.2, 8.0, 7.3 | 3.5 |
| With [a round's overhead allowed for](../round-overhead.md) | 5.5, 4.7, 5.3 | 3.0 |

So a peer that is catching up does lengthen the waits. The starved node also took 2 to 7 s to call itself slow, probably because each of its late rounds counts for at most a quarter of a second towards that verdict (`measure` in `liveness/pace.go`). No run passed 10 s.

**Cause.** With 60 or 100 busy loops, `bench/starved-node` does pass 10 s. The starved node had given its shards away within 4 s, and the long waits were those of clients that stayed with it.
It should have sent them away. But its syncs were late too, so it passed for a node with a slow disk, which forwards as well as any. It answered just often enough that no client left it for being stuck.

**Fix.** A slow node also sends its clients away if rivals take its processors and its rounds take over a heartbeat, whatever its disk does (`choked` in `liveness/outlier.go`).

| The longest wait, s, on a crowded machine | 24 loops | 60 | 100 |
|---|--:|--:|--:|
| 4012cf4a | 5.5, 7.0 | 5.6, 16.3 | 16.9 |
| With [admission's mend](../room-for-a-hot-owner.md) | 2.8, 4.3 | 12.1, 6.4 | 14.7, 11.2 |
| With the fix too | | 3.9 | 3.4, 7.3 |

**Cost.** Clients that know no other node are refused by such a node, and no longer served slowly.

**Test.** `TestANodeThatRivalsLeaveNothingSendsItsClientsAway`. We did not play the story of seed 2020 again.
