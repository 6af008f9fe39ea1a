# copys-edits-pass-for-forgotten

**State.** Fixed. Where no node can tell whose the edits are, the catalog now waits for an operator.

**Found by** an independent test of the fixes to [catalog-forgets-an-edit](catalog-forgets-an-edit.md), by reading. It was then shown on real catalog members.

**How it showed.** A copy of the cluster makes some edits, and the original none. While the original's catalog is down, a disk of the copy brings its map. If most seats took that, the catalog was rebuilt with the copy's edits.
If one did, that node called the catalog down until it had passed the copy's revision.

**Cause.** Any later map that descended from the catalog's state counted as proof that the catalog had forgotten something. Nobody asked whether it could have.

**Fix.** Only a member whose disk may have gone back can forget. A greeting now says whether the member *remembers*: its node's start was proven, or it has been part of a working catalog since.
If most members remember, and none that answers is in doubt or had more, the catalog overtakes the stray map (`noneForgot` in `catalog/forgotten.go`).
That is one edit, which changes nothing and leaps over the stray's numbers. Nodes take it like any other, so none ever has to go back, and a restart halfway leaves nothing to resume.

**Cost.** Until the catalog is back, nodes still act on the copy's map, as they must on a real one that they had missed. A node that it has removed must be started again.

**What no node can decide.** These are the same in every disk and packet, once n2 starts unproven and n1 is done without:

1. n1 and n2 run on from a snapshot's moment, confirm an edit, and pass it to n4. n1 dies, and n2 is put back to the snapshot.
2. Copies of n1, n2 and n4 do just that. The real n1 dies, the real n2 boots, and the copy's n4 is started.

The first must keep its edit, so the second does.

**A second look** found that proof sound, but narrower than the rule. It needs a majority that is away or in doubt, while one member in doubt was enough to keep the copy's edit.
On five real nodes, n1 and n3 restarted proven and n2 rebooted, and the catalog was rebuilt with a copy's `copy-rate`. Three rules were built and run. The patches apply to 7b4fc9a4.

| Overtake the stray map if none that answers had more, and | What it mends | What it breaks |
|---|---|---|
| [most members answer](../runs/catalog-always-overtakes.patch) | The second history. | The first loses its confirmed edit: `TestCatalogThatForgotAnEditIsRebuiltWithIt` fails. |
| [most remember](../runs/catalog-passes-over-doubters.patch) | The five nodes. | It also undid the edit when n3 had rebooted too, as that remembers after its first read. Two disks that were put back look the same. |
| **most started proven** | The five nodes. | Nothing that we found. With n3 rebooted too, the edit is kept as before. |

**Second fix.** The last of those, beside the first fix's rule. Each answer already shows its disk's runs, so nothing more is sent.

What is left also takes a copy's disk that has no mark against the real members. In our trials, one that had met their copies was named as a fork if they had served since. If they had not, they passed for disks that had gone back, and waited for an operator.

**Third fix.** The proof shows that no node can choose between the two histories, but nothing has to choose. The catalog is no longer rebuilt unasked. It is [closed](../operator-moves-catalogs.md#forgotten-edits), and `status` names both ways on:
`waybill catalog rebuild` keeps the edits, and `waybill catalog decide rehearsal` undoes them. The first history so keeps its confirmed edit, at the price of one command.
The cost above remains: nodes act on the copy's map until then. A node of 1.3.0 may still rebuild the catalog unasked during the upgrade.

**Test.** `TestOperatorUndoesTheEditsThatAClosedCatalogLacks`, `TestCatalogThatForgotAnEditIsRebuiltWithIt`, `TestCopysEditsAreUndoneIfNoMemberCanHaveForgottenThem` and `TestOneRebootedMemberAmongProvenOnesCanHaveForgottenNoEdit` in `internal/control/catalog`.
