# stranger-answers-for-dead-node

**State.** Fixed.

**Found by** an independent test of maps, after 1.0.0.

**How it showed.** n3 dies, and its address goes to the third node of another cluster, under another name (no TLS, or one set of keys).
A node's report is checked only for its number, and not for its cluster. So `node list` shows the dead n3 as ready, with
the other cluster's shards; the balancer never replaces it, and every shard of its stays one failure from an outage.

**Cause**, by the lines of 1.0.0. internal/control/catalog/network.go:176 checks a report's node number only, and cluster.Report has no cluster id.
The peer links and the backup's feed do check it.

**Fix.** A report names its cluster, and counts only if that is ours. A node of 1.0.0 is asked for its cluster separately. `catalog suspend` had the same mistake, and names its cluster too.

**Cost.** A second request for each report of a node of 1.0.0.

**Test.** `TestStrangerDoesNotAnswerForANode` in `internal/control/catalog`.
