# catalog-forgets-an-edit

**State.** Fixed, but for two histories that nobody can tell apart. 1.0.0 has it.

**Found by** reading the code after [old-catalog-member-votes](old-catalog-member-votes.md), and then shown in one run of four.

**How it showed.** n3 is away, and the cluster idle. n2's volume is snapshotted, a node is drained, and all lose power. n2 comes back on the snapshot.
n2 and n3 elected one of themselves, and their map lacked the drain. n1 kept its own, and called the catalog down.

**Cause.** Marks are of the shards' log, which an edit need not move. So nothing told against n2, whose member had forgotten the edit and voted for a shorter log.

**Fix.** The node that has the edit shows a later map. A member whose start is unproven, and whose map is behind another member's, lets the others go first (`catalog/standback.go`).
It starts once the catalog works without it, or at its turn, which is 5 s for each place in the list of seats. So the first majority includes the member that has the edit, and only that can win.

**Second fix.** The turns ran out if that member was slow to start. A greeting now says which revision the node's member has, and whether it runs. The turns begin only once one with a later map runs, or none with sound files answers.

**Cost.** If such a member is needed for a majority, the catalog returns up to 15 s later, or 25 s with five seats. It stays down while the only member with the last edit can't start, though its files are sound: mend that, or stop its node.

**Third fix.** If that member's node was done without, the others vouched for a map without the edit. Their nodes had it from a fourth, and so called the catalog down until `catalog rebuild`. If the election came first, the edit was lost though that node ran.

- After an unproven start, and while a sound member is missing, a seated node first asks all nodes for their maps (`seekLastEdit`).
- If a majority vouches for a state that the maps of most seated nodes are past, one of them rebuilds the catalog from its map (`catalog/forgotten.go`).
  It first swaps the old catalog's state for its own name. So only one rebuilds, also if it restarts meanwhile, and the old catalog works for nobody, which is what makes nodes leave it.
- An edit that was waiting for the catalog goes by the node's map as it is then. Our first try missed that: such an edit took the forgotten one's revision.

To write the later map back was weighed, and not built. The member that has the edit counts an entry as committed that the others have overwritten, so it can run on with other contents, and pass a compare that they fail.
Nor may one node's later map end the catalog, as its disk may be from a copy at the same addresses.

The cost is up to 2 s more for a silent member, and as much for every 64 silent nodes, before such a member starts. A rebuilt catalog has one member for some seconds.

**Fourth fix.** An independent test of the third found that the rebuild could undo a confirmed edit, while `status` said healthy. One node brought a map with a higher revision: one that `--accept-loss` had given up, or a copy's.
At the catalog's next outage the seats took it, so "most seats" counted one witness three times. We had taken a higher revision for a later map.

Each state now has the digests of the 64 before it (`catalog/trail.go`), which costs up to 1.4 kB. The catalog is rebuilt unasked only from a map whose trail has the state in etcd. The given-up catalog keeps that state's digest, so an heir that restarts checks again.
And a node takes no map whose trail shows that it lacks the node's own. It asks the catalog, so a node on a given-up map follows again only while that works.

That left [a map that is over 64 edits ahead](stray-map-far-ahead.md), and [a copy's edits if the original has made none](copys-edits-pass-for-forgotten.md).

The rebuild has since become [an operator's step](../operator-moves-catalogs.md#forgotten-edits).

**Fifth fix.** `do-without` refuses if the waiting member's disk is [on another volume than it was written to](../volume-serials.md). The two histories below still hold for a volume that is reverted in place, or that shows no serial.

**Left.** The edit is lost, as `--accept-loss` says, if no node that has it is up and vouched for when the members start. No participant then knows of it. A node that brings it later looks like a copy's, and keeps its map until the catalog has passed that revision.

No format can change that. In both of these histories n3 has been down since before a snapshot of n2, and in the end n2 and n3 boot, and the operator does without n1:

1. n1 and n2 confirm an edit. n1 dies, and n2 is put back to the snapshot.
2. The power fails at the moment of the snapshot, and destroys n1.

Only n1 and n2 ever hear of the edit, so n2 and n3 have the same disks in both. The command exists for the second, so the catalog goes on in the first.
An edit could wait for a third node, but then one dead node would stop the catalog of three, and with it the repair of that node. `test/known/catalog-forgets-an-edit` plays the first history, and is expected to fail.

**Test.** `TestMembersThatAreBehindDoNotElectEachOther`, `TestTurnsDoNotPassWhileTheMemberWithTheEditHasYetToStart` and those of `forgotten_test.go` and `trail_test.go` in `internal/control/catalog`.
