# two-seeds-wait-too-long

**State.** Fixed.

**Found by** [the last fresh seeds before 1.2.0](../runs/release.md#the-final-code).

**How it shows.**

- In seed 6050000000091001211, which has a copy of the cluster and sidelined voters, a shard has no owner 45 s after the faults. It had one voter sidelined, and had lost another. The seed passes [without sidelining](../no-sidelining.md), but takes another course, and we did not trace the cause.
- In seed 3000000000090000039, a node is removed during a split, so three nodes become exactly half. By design a first vote of exactly half waits 2 s for better rows, which the checker does not allow for. Seed 91000770 fails with the same words.

**Fix.** That wait is for rows that have only just come. It now counts from when they did, and not from when the map made them enough (`weighFew` in `clock/clock.go`).

**Test.** `TestRowsThatARemovalMakesHalfAreNotWaitedOnAgain` in `internal/engine/clock`. The second seed passes with that change, and fails without it.
`TestAShardWithASidelinedVoterGetsAnOwner` and `TestNodesThatARemovalMakesHalfTellTheTime` in `internal/verify/sim` run the two seeds. We don't know which change made the first pass.
