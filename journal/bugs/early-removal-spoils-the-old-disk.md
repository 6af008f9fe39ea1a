# early-removal-spoils-the-old-disk

**State.** Fixed in [format 10](../format-10.md), at a cost that the known issues list. 1.3.0 does not have the bug. It is the price of the fix for [replaced-disk-runs-again](replaced-disk-runs-again.md), and applies in formats 8 and 9.

**Found by** an independent test of that fix, on real nodes.

**How it shows.** n4 is long dead, holds nothing, and is still listed. n2 is started on an empty directory, as when a volume was not mounted. n3 dies during the refill, and n2 gets its own disk back.
Two of each shard's three disks then run and are sound, but the shards stay stopped until n3 returns, or until `shard recover --accept-loss`.

We ran that with a retrying client on each of 32 shards, and with n2 on the empty directory for 6 s.

| Program | After `node do-without n3` |
|---|---|
| 1.3.0 | All 32 shards served. |
| This version | None served. `status` said only that the shards were unavailable, and which nodes were down. |

The recovery needs both n3 and n4 started on empty directories. It listed 29 writes as in doubt, whose ids get `LOST`. All shards served again about 80 s after it began.

**Cause.** Beside a gone node, the owner removes the lost voter before the copy begins (`leavesEarly` in `membership/plan.go`). So a few seconds on the wrong directory cost the node its vote in all of its shards, until they have all been copied again.

**Tried: a delay.** With [this patch](../runs/delay-the-early-removal.patch), the owner waits until the node has run on its new disk for five minutes. A mistake that is corrected sooner then costs nothing.
But a reboot in those minutes [waits for the dead node](long-dead-node-stops-a-refill.md), as in 1.3.0, and the fault tests forbid that. So the patch was not kept.

| | As it is | With the delay |
|---|---|---|
| This bug's script | No answer | The two nodes serve. |
| The four histories of `TestReplacedDiskHelpsNoMoveThatARebootCouldMiss` | No write is lost. | No write is lost. |
| The four stories of a reboot during a refill beside a gone node | All serve. | None serves. |
| The simulator's seeds 1 to 100, of which 14 have such a reboot | All mend. | 13 do not mend. |

All 13 seeds fail alike. The lost voter is still a member, so the rebooted voter waits for the gone node. The removal would end that wait, but it can't commit without the rebooted voter.

**Tried: trust the new disk's first run.** [This patch](../runs/trust-the-first-run.patch) adds a rule to the delay, with no change of format or protocol. A node's mark counts the starts of its disk.
While the successor's disk is in its first run, the lost disk can't have run on that machine since the refill began, so a rebooted replica passes over gone nodes. A second start on the new disk ends the delay at once.

This bug's script then passed, and so did the script of a reboot during a refill, the four histories, the four stories, the seeds 1 to 100 and 2,000 fresh seeds. Of those 2,000, 334 had such a reboot. The one story of a replaced disk that failed was the one that demands the early removal.

**But the rule loses a write, so it was not kept.** The new disk may be in another machine. That machine is out of reach for a while, the old machine runs under the same name, and the history of [replaced-disk-runs-again](replaced-disk-runs-again.md) follows with the first run unbroken.
No seed has two machines under one name. `TestReplacedMachineHelpsNoMoveThatARebootCouldMiss` has that history: it passes on today's code, and with the patch a committed entry is overwritten.
The new machine can't tell the others of the danger. It sees only that a peer was away for a while and has rebooted, as in the harmless case.

**No design can have everything.** A shard is on A, B and C, the refill of B has begun, and G is listed as gone. We would like three things:

1. If A and C reboot, they serve without G.
2. If C dies and B gets its old disk back, A and B go on as in 1.3.0. That includes rebuilding C's replica on G, if G returns.
3. A shard does not serve without a confirmed write that G has.

In one history the power fails now, and A, C and the new disk of B start again. In the other, demand 2 moves the shard to G, which confirms a write. Then G stops, A and the catalog are put back to now, and the same three disks start.
Those disks are the same in both histories, and no other node answers. Demand 1 has them serve in the first, and demand 3 forbids that in the second.

That argument needs the rebuild on G, which this bug's script does not ask for. So it does not show that the bug has no fix, and the last design below would be one.

| Design | What it gives up |
|---|---|
| 1.3.0 | Demand 1. `node remove` of G ends the wait. |
| The early removal | Demand 2. A forced recovery ends the wait. |
| The delay | Demand 1 for five minutes, and demand 2 after that. |
| The delay, and trust in the first run | Demand 3, if the old disk runs in another machine. Also demand 2 after five minutes, and demand 1 if B reboots too. |
| The refill's entry lists the gone nodes. A reboot passes over those, and the shard does not move to them until every voter knows that the list is withdrawn. | Only the rebuild on G in demand 2, so this gives up least. It is the fix below. |

**Considered: a statement about the replaced disk.** [That](../keepers-during-a-repair.md#a-statement-about-a-replaced-disk) meets all three demands when one machine reboots, and is now used beside a dead node that is not listed as gone.
It can't replace the early removal. It needs about seven nodes, where this script has four, and the keepers forget it when all power fails.

**Considered: remove a gone node unasked.** Every machine that is off for longer than `--replace-after` would then need an operator and an empty disk to return.
And one that had joined anew would be unknown to a catalog that is put back, which is [the loss that is left](old-disk-and-reused-former-member.md) of the bug that the wait mends. It was not built.

**Fix, in format 10: the shard avoids the gone nodes.** The lost voter stays. The entry that adds its successor lists the gone nodes, and the shard gives none of them a member while the list stands (`membership/refill.go`).
A rebooted replica then need not ask them. It relies on the list only if the successor's own disk and every other voter answer, and none has logged the refill's end or a further member (`shard/refill.go`).

The list ends when the successor gets its vote. If the refill is called off, it ends only once every other voter has logged that. So the old disk and one voter can serve, and can move the shard to any node but those.

**Cost.**

- If the old disk runs again beside a dead voter, that voter can't be rebuilt on a node that was gone when the refill began. Move the shard elsewhere, or remove that node and let it join anew. The balancer does not know of the list.
- A refill beside a gone node is now as safe as any other refill, and no safer. If the old disk confirms a write with one voter, and then that voter is put back and the old disk is replaced again, the write is lost.
  That is [two bad disks](two-bad-disks-lose-a-write.md). The early removal happened to prevent it, and any fix that lets the old disk serve must give that up, as removing the gone node does.
- A write pays nothing.

**Test.** `TestReplacedDiskStandsInForADeadVoterBesideAGoneNode` and the other stories of `avoided_test.go` in the simulator, with two planted bugs. The script that first showed it on real nodes passes in format 10.
