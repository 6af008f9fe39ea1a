# death-in-a-growth-leaves-no-keepers

**State.** Open for a cluster that grows from under five nodes. Nothing is lost. It came with the fix for [dead-joiners-take-the-keepers](dead-joiners-take-the-keepers.md).

**Found by** an independent test of that fix.

**How it shows.** Three nodes grow to seven, and a founder dies while the new nodes copy their first shards. The cluster gets no keepers while the dead node is listed. The next reboot stops the shards that it shares with the dead node, as it would on three nodes.

**Cause.** The fix made no node a keeper until it had a vote, which takes a whole copy. And no keeper is added while a node is silent, since that node could make no statement to it.

**Fix, in part.** The same rule left a cluster of five without keepers while one of its nodes was replaced. Joiners now become keepers at once, if half of the keepers would be left without them and one more node.
Three nodes can carry only one joiner by that rule, and four keepers are too few.

**Why the rest stays.** To take more joiners brings the first bug back, in which their deaths stop a cluster whose founders are all up. Here the cluster is only as exposed as it was before it grew.

**Test.** `TestJoinersBecomeKeepersOnlyIfTheOthersCanDoWithoutThem` has the rule. `test/known/death-in-a-growth-leaves-no-keepers` shows the rest, and is expected to fail.
