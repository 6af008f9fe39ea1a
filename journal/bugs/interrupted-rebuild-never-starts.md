# interrupted-rebuild-never-starts

**State.** Fixed. 1.0.0 has it too, but let any node run the second rebuild.

**Found by** an independent check of the promises, in which a reboot cut `catalog rebuild` short.

**How it showed.** The node that ran the verb died after it had saved the new map, and before its member had started. After its restart the catalog stayed down, and `status` did not say why. A rebuild on another node was refused, and named this one.
Shards served, but none could move.

It is worse when all nodes start at new addresses, and the founder that moves the catalog dies at that point. The others then wait for their addresses to be recorded, so **nothing serves**.

No data is lost. In both cases `catalog rebuild` on the node that died brought the catalog back. The rebuild within `shard recover` is the same code, and was not tried.

**Cause.** `recharter` saves a map whose only seat is this node's, but keeps the leave to found that catalog (`seat.rebuilding`) in memory. After a restart the node takes itself for a member that has lost its files, and waits for others, of which there are none.

**Fix.** Such a node is *stranded*, and says so when it is greeted (`catalog/stranded.go`). A rebuild on any node starts from the stranded one's map, if that has all its edits and all its nodes at the same addresses.
A stranded founder repeats a move under a further charter, on the evidence that the first attempt had: all founders answer, none has a later map, and some still wait at their new addresses.

**Cost.** A rebuild that was cut short still takes the operator's word again.

Three others were weighed, and rejected:

- *Save the leave, or infer it from the map.* It lets a member start on a disk that is not yet trusted, because a new catalog has nothing to forget. A disk that was put back to that moment would found the same charter again, empty, beside the real one. Rival maps are told apart by their charters.
- *Write the member's claim before the map.* That deletes the old member's files, perhaps while it runs, and a crash in between leaves the node with neither catalog.
- *Rebuild by itself, under a new charter.* The node can't tell this state from a disk that was put back, or a copy, while the real catalog is cut off. The edits of one side would be lost without an operator's word.

**Test.** `stranded_test.go` in `internal/control/catalog`.
