# stranger-refuses-for-good

**State.** Fixed.

**Found by** an independent test, which exported a pilot's records to a larger cluster and then pointed an outbox at that cluster.

**How it showed.** A write applied on cluster A, and its answer was lost. Its retry, which named A's lineage, reached cluster B, which was never restored from A.
B answered `NOT_APPLIED`. The outbox issued the write again, and the total was 8,000 for 4,000.

**Cause.** An owner took every other cluster for one that its own had replaced by a restore (`once/origin.go`).

**Fix.** A cluster settles only the ids of its predecessors (`cluster/predecessors.go`). Any other cluster's id follows the rule that an id with an unknown recovery already had.
A copy, a cancel or a look-up gets `UNKNOWN` within the window. After the window it gets `EXPIRED`, which says that the write may have applied, so an outbox that has moved for good does not wait for days.
The answer's reason says that the id is another cluster's, and the answer carries this cluster's lineage.

From format 9, the map and each backup list the predecessors. A restore takes the backup's list, and adds the cluster that was backed up.
It also adds the clusters that were restored from that one before, if they were backed up to the same place, because an operator who goes back behind a restore replaces those too.

A map of format 8 has only the source of its restore, and so settles only that cluster's ids.

The first fix guessed the other predecessors of such a map. It settled any id that was older than the restore, unless its lineage showed that it could not be a predecessor's, because the manual of 1.3.0 promised to settle those.
A stranger's id then still got `NOT_APPLIED`. The map and the id are the same whether that cluster is a stranger or an unlisted predecessor, so the only true answer is the weaker one.

**Cost.** Two kinds of predecessor count as strangers: one that was restored from the same backup and never backed up beside it, and any that a restore in format 8 left unlisted.
Their writes in flight wait for the window and end as `EXPIRED`, where they were issued again.

**Not chosen.** To keep `UNKNOWN` until the outcome is dropped would stop an outbox's shard for `keep-outcomes` after a migration. To record the list in format 8 would break the rolling upgrade, since a node of 1.3.0 drops fields that it does not know.

**Test.** `TestUnrelatedClusterDoesNotRefuseAnAppliedWrite` and `TestRestoredClusterSettlesTheIDsOfAllThatItReplaces` in `test`, `TestOnlyAPredecessorsIDIsSettled` and `TestStrangersIDIsNeverRefusedForGood` in `internal/engine/once`,
and `TestLineageFencesIDsFromAnyClock` in `internal/verify/sim`.
