# upgraded-node-waits-for-removed-peers

**State.** Fixed.

**Found by** an independent test of the [new rule for restarts](../old-disks.md#the-rule), before its release.

**How it showed.** While n1 was stopped, the two other nodes of its shard were drained and removed. Started with the new program before `finalize`, it never got ready, and nothing said why.

**Cause.** Before format 4 an answer names no members, so the replica in doubt went by its own. Most of those were gone, which it took for a lost majority. Being silent, it never got the entries that name its new peers.

**Fix.** If a node that is none of its members answers with a later log, the replica asks every node of the cluster, and goes on once all have answered (`shard/inquiry.go`). The placement would not do: in a move, the one holder of a write may be outside it.

**Cost.** Such a replica waits for any node that is down, which `status` names and `do-without` ends. One on a suspect disk can't see whether a second disk was lost, so it then waits for its old members, as any suspect disk does for a lost one.
That wait had no name, and only `finalize` ended it. Now `status` names it, and `do-without` ends it too.

**Test.** `TestRebootAfterBothPeersWereReplacedInTheOldFormat`, `TestDiskGoesBackToReplacedPeersInTheOldFormat` and `TestCopyWhosePeersWereReplacedInTheOldFormatSaysWhatEndsItsWait` in `internal/verify/sim`.
