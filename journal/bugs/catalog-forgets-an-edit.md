# catalog-forgets-an-edit

**State.** Fixed, unless the member that has the edit is given up. 1.0.0 has it.

**Found by** reading the code after [old-catalog-member-votes](old-catalog-member-votes.md), and then shown in one run of four.

**How it showed.** n3 is away, and the cluster idle. n2's volume is snapshotted, a node is drained, and all lose power. n2 comes back on the snapshot.
n2 and n3 elected one of themselves, and their map lacked the drain. n1 kept its own, and called the catalog down.

**Cause.** Marks are of the shards' log, which an edit need not move. So nothing told against n2, whose member had forgotten the edit and voted for a shorter log.

**Fix.** The node that has the edit shows a later map. A member whose start is unproven, and whose map is behind another member's, lets the others go first (`catalog/standback.go`).
It starts once the catalog works without it, or at its turn, which is 5 s for each place in the list of seats. So the first majority includes the member that has the edit, and only that can win.

**Second fix.** The turns ran out if that member was slow to start. A greeting now says which revision the node's member has, and whether it runs. The turns begin only once one with a later map runs, or none with sound files answers.

**Cost.** If such a member is needed for a majority, the catalog returns up to 15 s later, or 25 s with five seats. It stays down while the only member with the last edit can't start, though its files are sound: mend that, or stop its node.

**Left.** If that member's node is done without, the edit is lost, as the operator has accepted. But if another node has its map, the catalog then stays down until `catalog rebuild`.
The same can happen if the member runs and wins no election within a turn, as nothing tells one that has forgotten from one that was only away.
To write the later map back was weighed, and not built. The member that has the edit counts an entry as committed that the others have overwritten, so it can run on with other contents, and pass a compare that they fail.
It must be gone before any edit, and every editor would first have to ask every seat for its map, also a silent one. A new charter would replace all members at once, but the nodes would need a rule for leaving a working catalog that more of them follow.

**Test.** `TestMembersThatAreBehindDoNotElectEachOther` and `TestTurnsDoNotPassWhileTheMemberWithTheEditHasYetToStart` in `internal/control/catalog`.
`test/known/catalog-forgets-an-edit` shows what is left, and is expected to fail.
