# dead-joiners-and-one-death

**State.** Open.

**Found by** an independent test of the fix of [two-dead-joiners-stop-a-lone-node](two-dead-joiners-stop-a-lone-node.md).

**How it shows.** Two nodes join three, and die before they vote. One of the three then dies. Every shard has its majority, and nothing is served.

**Cause.** The time needs half of all nodes, or all that are not joining (`clock/table.go`).

**Tried.** Two rules were built ([the patch](../runs/most-established-nodes-tell-the-time.patch) has the second). Under each, both sides of a cut told the time.

| Rule | n1 and n2 are cut off from n3 and two live joiners |
|---|---|
| A strict majority of the established nodes will do. | They are that majority, and the others are three of five. |
| That, and half of all count only with half of the established. | It holds on one map. But the others may have the next, in which the joiners are established. |

n1 and n2 can't tell that cut from the three deaths. They could if a join ended only once most of the established nodes had noted it on their disks. That was not built.

**Test.** `test/known/dead-joiners-and-one-death` is expected to fail. `TestOnlyOneSideOfACutTellsTheTimeDuringAJoin` in `internal/engine/clock` fails under both rules.
