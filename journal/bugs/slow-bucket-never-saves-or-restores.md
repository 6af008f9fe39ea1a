# slow-bucket-never-saves-or-restores

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** Over a link of 12 to 16 Mbit/s to S3, no backup of shards above 16 MB ever ended. Nor did a restore of 100 MB, which left the cluster closed.

**Cause.** While the verb stores or fetches a part, it exchanges no byte with the node. That may take two minutes, and the node hung up after 30 s. A restore also fetched up to 48 parts at once, and one failure cancelled all of that node's other shards.

**Fix.** A node waits for eight minutes in the midst of an image. A restore fetches 16 parts at once, and lets the shards under way finish.

**Cost.** A verb that is frozen in the midst of an image holds the node's place for it, and its snapshot, for eight minutes. The link must still carry 8 MB for each of 16 parts in two minutes, which is 9 Mbit/s.

**Test.** `TestNodesWaitForASlowDestination` in `test`.
