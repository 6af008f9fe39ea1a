# dead-joiners-and-one-death

**State.** Fixed in [format 10](../format-10.md). A cluster in format 9 has the bug until its upgrade is finalized.

**Found by** an independent test of the fix of [two-dead-joiners-stop-a-lone-node](two-dead-joiners-stop-a-lone-node.md).

**How it shows.** Two nodes join three, and die before they vote. One of the three then dies. Every shard has its majority, and nothing is served.

**Cause.** The time needs half of all nodes, or all that are not joining (`clock/table.go`).

**Tried.** Two rules were built ([the patch](../runs/most-established-nodes-tell-the-time.patch) has the second). Under each, both sides of a cut told the time.

| Rule | n1 and n2 are cut off from n3 and two live joiners |
|---|---|
| A strict majority of the established nodes will do. | They are that majority, and the others are three of five. |
| That, and half of all count only with half of the established. | It holds on one map. But the others may have the next, in which the joiners are established. |

n1 and n2 can't tell that cut from the three deaths. They could if a join ended only once most of the established nodes had noted it on their disks.

**Fix.** The second rule, and a join that ends in two edits (`clock/joiners.go`). The first edit *admits* the joiner. While one is admitted, the established nodes can vote alone only if all are there, as before.
The balancer makes the second edit once half of them have the first, so any majority of them has a node that knows better.

**Cost.** One more edit for a join. Joiners no longer make up for dead established nodes: if most of three or more die in the seconds between a joiner's first vote and the end of its join, the rest tell no time.
If a joiner and an established node both die between the two edits, the old wait is back.

**Test.** `TestDeadJoinersAndOneDeathCostNoTime` in `internal/engine/clock`, and `TestOnlyOneSideOfAnyCutTellsTheTimeDuringAJoinInSteps`, which tries every cut of seven nodes at each step.
`TestAJoinEndsOnlyOnceHalfOfTheOthersKnowThatItIsAboutTo` has the balancer's part. The script that first showed it on real nodes passes in format 10.
