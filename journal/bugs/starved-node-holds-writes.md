# starved-node-holds-writes

**State.** Open. No answer was wrong.

**Found by** [the last independent check of 1.4.0](../runs/promises-1.4.0.md#the-red-run), in the story `starved` with seed 2020.

**How it showed.** One of four nodes shared a processor with 24 busy loops for 10 s, while shards were being moved. Of 143,087 writes, 141 waited over 10 s, and the longest 11.7 s.
The whole story had three cores of a crowded machine, so the cluster may have lacked the spare capacity that the promise needs.

**Cause.** Not traced. The nodes' logs show nothing in those seconds. The fault began under 4 s after another node had returned from 20 s away.
If that node was still catching up, the starved one was needed for the majority of their shards, and giving up ownership could not help. That is a guess.

**Test.** None. Five shorter runs of each of 1.3.0 and 1.4.0, with only that fault and moves, stayed under 7 s.
