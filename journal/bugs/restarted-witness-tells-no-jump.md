# restarted-witness-tells-no-jump

**State.** Fixed, in format 4. 1.0.0 has it.

**Found by** an independent test of the fix of [absent-node-misses-a-jump](absent-node-misses-a-jump.md).

**How it showed.** One node of three was away while the time jumped. One of the others then stopped, and the last was restarted. The absent node returned, and erased a record with 70 s to live after 16 s.

**Cause.** The restarted node and the paused one were both without the time. The first went by the wall clocks, and recalled its jump, but not that most had made it. The second then found its own time borne out,
so it took no account from its peer, and passed over one node's word. To keep that mark on disk had not been enough: only a node that took a peer's time read it back.
The same happened if the witness had stopped before the jump, so that its start made it.

**Fix.** A node that goes by the wall clocks tells its skip as shared if any account that it recalls was, or if that start itself counts as a jump (`recallSkips` in `clock/skip.go`).
Had the paused node been the first to go by them, it would have recalled the same. A node that is without the time sends its saved mark.

**Cost.** Where [a fast clock makes an outage look like a jump](one-fast-clock-revives-old-ids.md), a node that was paused or cut off now allows for that too, on one peer's word.

**Test.** `TestAStartTellsAPausedNodeOfAJump` in `internal/engine/clock`.
