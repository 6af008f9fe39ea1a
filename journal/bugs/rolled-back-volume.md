# rolled-back-volume

**State.** Open.

**Found by** an independent test of disks, after 1.0.0.

**How it showed.** One node's volume is rolled back to a snapshot while the other holder of a write is down. The write is lost in silence.
The third node was either stopped, or is an old owner that was only paused.

**Cause**, by the lines of 1.0.0. A restart is trusted unless a peer remembers a mark against it, and waits for no absent peer (engine/shard/restart.go).

**Fix.** None has been tried yet.

**Test.** `test/known/rolled-back-volume`, which is expected to fail.
