# copys-edits-pass-for-forgotten

**State.** Fixed, unless a member of the catalog has just come through a reboot: there no fix is possible.

**Found by** an independent test of the fixes to [catalog-forgets-an-edit](catalog-forgets-an-edit.md), by reading. It was then shown on real catalog members.

**How it showed.** A copy of the cluster makes some edits, and the original none. While the original's catalog is down, a disk of the copy brings its map. If most seats took that, the catalog was rebuilt with the copy's edits.
If one did, that node called the catalog down until it had passed the copy's revision.

**Cause.** Any later map that descended from the catalog's state counted as proof that the catalog had forgotten something. Nobody asked whether it could have.

**Fix.** Only a member whose disk may have gone back can forget. A greeting now says whether the member *remembers*: its node's start was proven, or it has been part of a working catalog since.
If most members remember, and none that answers is in doubt or had more, the catalog overtakes the stray map (`noneForgot` in `catalog/forgotten.go`).
That is one edit, which changes nothing and leaps over the stray's numbers. Nodes take it like any other, so none ever has to go back, and a restart halfway leaves nothing to resume.

**Cost.** Until the catalog is back, nodes still act on the copy's map, as they must on a real one that they had missed. A node that it has removed must be started again.

**What can't be fixed.** These are the same in every disk and packet, once n2 starts unproven and n1 is done without:

1. n1 and n2 run on from a snapshot's moment, confirm an edit, and pass it to n4. n1 dies, and n2 is put back to the snapshot.
2. Copies of n1, n2 and n4 do just that. The real n1 dies, the real n2 boots, and the copy's n4 is started.

The first must keep its edit, so the second does.

**Test.** `TestCopysEditsAreUndoneIfNoMemberCanHaveForgottenThem` in `internal/control/catalog`.
