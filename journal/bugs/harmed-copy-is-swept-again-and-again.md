# harmed-copy-is-swept-again-and-again

**State.** Fixed. No release had it in this form.

**Found by** an independent test of the fix for [mending-sets-old-nodes-aside](mending-sets-old-nodes-aside.md).

**How it showed.** In the midst of an upgrade, a harmed node rewrote 1.1 GB a minute of a store of 260 MB.

**Cause.** The store took all events of a harmed shard that stayed in use for garbage.

**Fix.** Those events count as live in the estimate of room.

**Cost.** None.

**Test.** `TestTheEventsOfAShardThatStaysInUseAreNoGarbage` in `store`.
