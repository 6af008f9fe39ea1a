# move-crowds-a-zone

**State.** Fixed.

**Found by** an independent test of the core. 1.0.0 has it too.

**How it showed.** Two of a shard's replicas moved at once, each within its zone, by `shard move` or by a drain of two nodes. For as long as the slower copy took, one zone had two of the three votes.
Its loss then stopped the shard, with four of six nodes up.

**Cause.** There were two. An owner knew no zones, and gave the first learner that had caught up the seat of any voter that was to go.
And the balancer did not count leaving nodes against a zone, so it could replace one by a node in the zone of another, whose turn came later.

**Fix.** The voter that goes is from the zone with the most votes, the newcomer's included (`membership/plan.go`). If the placements before and after keep to a limit for each zone, so does every step between.
The balancer replaces a leaving node in the newcomer's zone first (`placement/replicas.go`).

Both still put a replica that is down first, whatever its zone: three that work in two zones are worth more than two. The zone then stays crowded until the second move is done.

**Cost.** The owner is no longer always the last to go, so a move of several replicas may change owners once more. An owner or a balancer on 1.0.0 does as before.

**Test.** `TestNoStepOfAMoveCrowdsAZone` and `TestAVoterThatIsDownGoesFirstWhateverItsZone` in `internal/engine/membership`.
`TestDrainOfTwoZonesNodesCrowdsNeither` and `TestDeadReplicaIsReplacedWhereverThereIsANode` in `internal/control/placement`.
