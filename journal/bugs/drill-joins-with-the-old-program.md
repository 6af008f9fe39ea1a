# drill-joins-with-the-old-program

**State.** Fixed.

**Found by** a run of `waybill drill --faults upgrade,move,kill`.

**How it showed.** After `finalize` the drill added a spare node, which never got ready, so the drill failed.

**Cause.** It started every new node with the program that had founded the cluster. That rightly refuses a later format.

**Fix.** From the end of the upgrade on, nodes join with the new program.

**Cost.** None.

**Test.** `TestNodesJoinWithTheProgramThatWasNamedLast` in `internal/verify/devcluster`. The drill itself needs an old program, which CI lacks.
