# restore-fails-after-a-revocation

**State.** Fixed. No release had it.

**Found by** a review of the fix of [revoked-token-expires-queued-write](revoked-token-expires-queued-write.md), which caused it.

**How it showed.** A restore into a new cluster said "this cluster is not empty", if the old one had revoked a token more than a window before. A second try worked, and no data was lost.
With four revoked certificates as well, it failed three times in three.

**Cause.** A restore carries the revocations over before it closes the cluster, and certificates lengthen that gap. In it, the empty cluster's owners log rolls.
A replica counted as used while its log held any unapplied write, even a roll. Once that was applied, it counted as blank again.

**Fix.** Rolls don't count, applied or not. All other writes still do. It costs nothing, and nothing that is stored or sent changes.

**What was weighed.** The restore could close the cluster first. But an operator may revoke a name in the empty cluster too, and a refused restore leaves its revocations there.

**Test.** `TestRollsAloneLeaveAReplicaBlank` in `internal/engine/shard`.
