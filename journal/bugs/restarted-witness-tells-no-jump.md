# restarted-witness-tells-no-jump

**State.** Open. 1.0.0 has it.

**Found by** an independent test of the fix of [absent-node-misses-a-jump](absent-node-misses-a-jump.md).

**How it showed.** One node of three was away while the time jumped. One of the others then stopped, and the last was restarted. The absent node returned, and erased a record with 70 s to live after 16 s.

**Cause.** At first, a node forgot at a restart that it had heard most make the jump.

**Fix.** That is now kept on disk, and the script still shows the bug. Why is not known.

**Test.** `test/known/restarted-witness-tells-no-jump`, which is expected to fail.
