# cut-off-node-tells-an-old-time

**State.** Open. No outcome is wrong.

**Found by** [an independent test](../runs/promises-1.2.0.md), with its seed 107.

**How it shows.** A node could receive only 250 kbit/s for 10 s. Of its `NO_OWNER` refusals, 59 had a `now` that was 0.6 to about 5 s old, where one that is out of touch should give none.
A client that took that time would lose as much of its window.

**Cause.** Probably `Router.reply`, which stamps the last time that the node had, also after it has lost the time. That is not confirmed.

**Test.** None. A clean cut did not show it, on real nodes or in the simulator.
