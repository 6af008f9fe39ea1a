# backup-stops-behind-a-cut-off-node

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** n1 is cut off from the other nodes, while clients and tools still reach all three. n2 and n3 serve every shard. But the verbs
that copy data keep asking n1 where the shards are, because it answers: `backup` and `export` fail after two minutes, and a
`backup --follow` that is restarted saves no cut for as long as the fault lasts, although --addr names every node.

**Cause.** The verbs took the first node's word for where the shards are, and that is only what this node reaches. They also stayed with a node that answered 503, so `backup` ended at once if its first address was of a node that was starting.

**Fix.** If a view lacks both a shard and a node, three other nodes are asked and the views are merged (`backup/view.go`). A view also has the addresses of the nodes that are silent. After a 503, every verb goes on to its next address.

**Cost.** While a shard has no owner and a node is frozen, a look at the cluster may take 3 s more.

**Test.** `TestTheViewIsNotThatOfANodeWhichIsCutOff` in `control/backup`.
