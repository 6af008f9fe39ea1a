# backup-stops-behind-a-cut-off-node

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** n1 is cut off from the other nodes, while clients and tools still reach all three. n2 and n3 serve every shard. But the verbs
that copy data keep asking n1 where the shards are, because it answers: `backup` and `export` fail after two minutes, and a
`backup --follow` that is restarted saves no cut for as long as the fault lasts, although --addr names every node.

**Cause**, by the lines of 1.0.0. internal/control/backup/remote.go:81 (`look`) and :104 (`callAny`) stay with the first node that answers `whereabouts`. That answer is this one node's own survey
(internal/control/admin/backup.go:37), so nodes that *it* cannot reach have no address and their shards no owner. `stream` (remote.go:161) then fails without a call, so `avoid` never runs and no other node is asked.

**Fix.** None has been tried yet.

**Test.** `test/known/backup-stops-behind-a-cut-off-node`, which is expected to fail.
