# full-damaged-disk-stops-a-shard

**State.** Fixed. It was a cost of the fix for [a lost write](damage-and-rollback-lose-a-write.md), which was the worse bug.

**Found by** an independent test of that fix.

**How it showed.** All machines lost power while the owner had one unacknowledged entry. Its disk had a bad block, and was full. The two sound replicas did not serve until that disk had room, and `status` said why. Version 1.4.0 served after a second.

**Cause.** Rebooted replicas wait for a damaged one that has the longest log. That log counts only once its replica has been mended, and a full disk can't take the snapshot.

**Fix.** Every 8 s, a damaged replica offers the entries that it has not applied to the other members (`node/log_end.go`). One that waits for a longer log appends them, if they follow its own last entry (`shard/log_end.go`).
It then has a log that the sender has had, so Raft's rules for votes hold as before. Nothing is committed or acknowledged by this, and no log is ever cut. It goes over the peers' HTTP port, so it needs no format.

| Other way | Why not |
|---|---|
| The damaged replica sends Raft's own appends | Receivers would take it for the leader of a term that it may not have won, and cut their logs for it. |
| It leads, only to pass its log on | Much of a leader's work reads the store. |

**What is left.** The shard still waits for room if every sound replica's log ends in an entry that the damaged one lacks, or before what that one has applied. The second takes a disk that went back as well.

**Cost.** The shard serves after about 10 s, where 1.4.0 took one. Nothing is sent unless a replica is damaged.

**Tests.** `TestRebootedReplicasNeedNotWaitForRoomOnADamagedDisk` on real nodes, and `TestALostReplicaPassesOnTheEndOfItsLog` in `verify/sim`, where the entry had been acknowledged.
