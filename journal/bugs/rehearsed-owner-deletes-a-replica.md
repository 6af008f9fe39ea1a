# rehearsed-owner-deletes-a-replica

**State.** Fixed from format 4 on. 1.0.0 has it.

**Found by** reading the code, and then shown in the simulator.

**How it showed.** A replica asks whether it is still a member, and reaches the owner of a later generation that its node's map lacks. It was told that it is removed, and deleted itself.
That generation may be a rehearsal's, and the replica the last true one.

**Cause.** `wire.Removed` did not say which generation it came from. [A dispute](rehearsed-disk-overrules-sound-nodes.md) shuts such packets out, but takes seconds to open.

**Fix.** The owner of a later generation says `wire.Supplanted`, which a replica obeys only if its own map has superseded it. [Snapshots](rehearsed-owner-overwrites-sound-nodes.md) were already held to that.

Snapshots have connections of their own, so one that is under way goes on when a dispute opens. That is left so: it holds only committed entries of a generation that the receiver's map has, and commits nothing.

**Cost.** After a real recovery, an old replica stays until its node has the new map.

**Test.** `TestOwnerOfAGenerationThatTheMapLacksDeletesNothing` in `internal/verify/sim`.
