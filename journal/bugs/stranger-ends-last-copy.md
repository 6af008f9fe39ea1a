# stranger-ends-last-copy

**State.** Fixed.

**Found by** an independent test of maps, after 1.0.0.

**How it showed.** n1 and n2 acknowledge a write while n3 is away. A bit flips in n1's log, so n1 sets its data aside, with the write whole in it.
n2's disk then dies, so that folder is the last copy, and no shard has an owner. The addresses of n2 and n3 go to two nodes of
another cluster, under other names. n1's disk is filling. It takes their reports for those of its own peers, finds an owner
and a majority for every shard, and deletes the folder, although only the health of "that same cluster" is to count.

**Cause**, by the lines of 1.0.0. internal/control/catalog/network.go:176 checks only a report's node number; internal/node/setaside.go:33 acts on that survey. Same root as stranger-answers-for-dead-node.

**Fix.** That of [stranger-answers-for-dead-node](stranger-answers-for-dead-node.md): every survey gets its reports through the one check.

**Cost.** None of its own.

**Test.** `TestStrangerDoesNotAnswerForANode` in `internal/control/catalog`.
