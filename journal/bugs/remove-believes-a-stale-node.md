# remove-believes-a-stale-node

**State.** Fixed.

**Found by** an independent test of the operator's tools. It came after 1.0.0, when verbs began to try their next address after a 503.

**How it showed.** The first node in `--addr` was cut off from its peers, and another joined later. `node remove` and `node drain` of that one exited 0 while it voted in every shard. If the first node knew it, they said that the drain was called off.
`shard move` waited for ever for a move that was done.

**Cause.** The edit went round the node that was cut off, but each look went to it again, and its map was older than the edit. A name that it lacked counted as empty, and its 404 as an earlier removal.

**Fix.** A drain asks for the list as of its edit's revision, and a node that lags refuses (`admin/watch.go`). A node brings its map up to date before it removes another. Nodes of 1.0.0 do neither, so the verb believes that a name is gone only once an edit says so.
`drain`, `remove`, `move` and `retire` go on to their next address when a node lags, or has shown no progress for 3 s.

The other verbs that ask one node err on the safe side: to `status`, `upgrade finalize`, `retire` and `token revoke`, one that is cut off says that its peers are silent, and `do-without` finds fewer that wait.

**Cost.** While a node is cut off, its view and the others' take turns in the lines of progress. A node of 1.0.0 that lags can still make the verb fail with "called off": run it again.

**Test.** `TestRemoveGoesRoundANodeThatIsCutOff`, `TestMoveGoesRoundANodeWithAnOldMap` and `TestNodeThatMayLagSaysSo` in `internal/control/admin`.
