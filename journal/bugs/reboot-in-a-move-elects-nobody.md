# reboot-in-a-move-elects-nobody

**State.** Fixed.

**Found by** the simulator's seed 6000000000051001554, at 1f5343d6. It needs no copy of the cluster.

**How it showed.** Power failed while a shard was between two sets of voters, and the next leader crashed at once. With all nodes up, the shard then had no owner for good, and no node named a wait.

**Cause.** Only the incoming voter had that leader's first entry, and it did not know that its promotion had committed. So it took itself for a learner, and did not campaign.
The others did know, and were in doubt, so they waited for the longest log to win. Such news went only with pre-votes, and nobody sent one.

**Fix.** A replica that has heard no leader for 4 s, and has a change of members that is not applied, asks its peers for their words. It takes the news from those (`askIfChanged` in `shard/election.go`).

**Cost.** One question a second to each peer of such a replica.

**Test.** `TestAllRebootAndALearnerHasNotHeardOfItsPromotion` in `internal/verify/sim`.
