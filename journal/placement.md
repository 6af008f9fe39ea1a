# Where replicas go

A shard stops when two of its three nodes are down, so the choice of which nodes share shards decides how often that happens. We compared random placement, fixed triples, and overlapping small groups (*copysets*).
We chose copysets. On 120 nodes, two failures stop some shard in 5% of cases against 48% for random placement, and each node has 6 peers and not 57, so its packets are fuller.

## Random against copysets

A shard stops when two of its three nodes are down. So every pair of nodes that
shares a shard is a way to have an outage, and also a link that must be kept busy
enough to batch. With 2,000 shards on 120 nodes in 3 zones
(`go test ./internal/control/placement -run RandomAgainst -v`):

| Layout | Replicas a node | Peers, median (most) | Two failures stop a shard | Shards stopped then |
|---|--:|--:|--:|--:|
| Random, one in each zone | 29 to 75 | 57 (70) | 48.3% | 1.7 |
| 40 fixed triples | 50 | 2 (2) | 1.7% | 50 |
| **120 copysets** | 50 | 6 (6) | 5.0% | 16.8 |
| Those, after 30 nodes were replaced | 48 to 52 | 8 (18) | 6.9% | 12.1 |

The last two columns multiply to the same number in every row. Copysets don't lose
less on average. They make outages ten times rarer and ten times larger, and an
outage costs Parcelwise much the same whatever its size. They also put a node's
replication on 6 links instead of 57, so each batch is nine times as full.

Fixed triples go further, but a dead node's ownership would fall on two others,
who get half as much again. With 6 peers it is a sixth. So there are as many
copysets as nodes, and each node is in three.

The first greedy version left the same few nodes over on every pass, and they
ended with 3 peers. Starting each pass at a different node cured it.

At 999 nodes and 2,000 shards the founding left 29 nodes owning 1 shard and 31 owning 3, and a test that
rounded the mean hid it. A hand-over within one shard cannot mend that, as each neighbour is only one apart.
The founding now ends by passing ownership along chains of shards, and the test wants all nodes within one.

## After the founding

Keeping to a table of copysets would mean reshuffling whenever the nodes change.
Instead each move is chosen to bring its receiver no new peer, if it can. The
last row above shows the wear: slow, and nothing undoes it yet.

The planner returns only the moves that may start now, and is asked again from
what has really happened. There is no long plan to go stale or to be lost with a
balancer. A replica goes from a node over its share to one under it, so it
doesn't move twice, and moving stops within 5% of even.

| Replicas copied (2,000 shards) | Least for exactly even | 3 zones | 1 zone |
|---|--:|--:|--:|
| 3 nodes to 12 | 4,500 | 4,425 | 4,425 |
| 12 to 6, drained together | 3,000 | 2,950 | 2,946 |
| 12 to 6, drained one by one | 3,000 | 3,464 | 3,912 |

(`go test ./internal/control/placement -run GrowingAndShrinking -v`)

We expected the last row to stay under 1.3 times the least, and in one zone it is
1.304. Each of those drains moves just what its node holds. The planner can't know
which node goes next, and fills it too. That is why `node drain` takes several
names, and why the balancer waits 3 s after a join for more. Nodes that join
minutes apart cost extra moves in the same way.

On real processes, at 3,000 writes a second on a shared machine
(`GOMAXPROCS=2 bench/grow-and-shrink`), growing copied 4,425 replicas in under 86 s
and shrinking 2,943 in 39 s. Over the whole run p99 was 43 ms on clean links, the
longest wait 0.35 s, and no answer was wrong. Those shards were nearly empty.

## Growth by whole shards

**The problem.** A newcomer needs replicas from at least four nodes, and so it met the peers of each. Adding 30% more nodes took the mean number of peers from 6 to 12 or more.
One plan for 1,000 nodes took 21 s, because each move searched all shards.

**The choice.** If at least nine nodes are under their share and nine are over it, the empty ones form copysets of their own, as founders do, and whole shards move to those.
A shard's owner could already move several replicas without crowding a zone. The planner still remembers nothing: the placements in the map show which copysets exist, and it deals only those that are missing.
Single moves finish whatever the zones leave over. Their search now looks first at the nodes that have a peer in common with the receiver, and picks exactly what it picked before.

    go test ./internal/control/placement -run '^$' -bench Change -benchtime 1x

| Nodes and shards | Change | Copies, before and after | Mean peers | Longest plan, s |
|---|---|--:|--:|--:|
| 30 and 2,000 | 30% more | 1,489, 1,377 | 10.6, **5.6** | 0.07, 0.01 |
| 120 and 2,000 | 30% more | 1,571, 1,368 | 11.9, **6.0** | 0.33, 0.01 |
| 120 and 16,000 | 30% more | 11,747, 10,944 | 17.1, **6.0** | 2.7, 0.04 |
| 1,000 and 16,000 | 30% more | 13,071, 10,801 | 13.4, **6.1** | 21, **0.2** |
| 1,000 and 16,000 | 10% more, all in one zone | 4,368, 4,368 | 9.4, 9.4 | 6.9, **1.1** |
| 1,000 and 16,000 | six more | 276, 276 | 6.4, 6.4 | 0.56, 0.31 |
| 1,000 and 16,000 | 30% drained | 15,277, 15,538 | 12.3, 12.6 | 3.0, **0.6** |

The times are from a shared machine. The old planner ran once, and the new one's worst of three runs is shown for 1,000 nodes.
The second row gains nothing from the quicker search, and the fifth gains only from it. On real processes under load, nine nodes grew to 18 while a newcomer was killed and started again. That took 861 copies, the longest wait was 0.25 s, and no answer was wrong.

| Option | Why not |
|---|---|
| Move a shard to its new copyset one replica at a time | The map would not say where the shard is heading, so a later plan could leave it half moved, with peers on both sides. |
| Whole shards for smaller batches too | Three newcomers would form one triple, and each would take half of a dead one's work. The same holds for three old nodes. |
| Fold copysets together after a drain or after small batches | Not built. A drain still doubles the peers, and undoing that takes copies that no other need justifies. |

## While a node is down

The planner once evened nothing while any node was down, and among 1,000 nodes one nearly always is. Now that node keeps its share, and its shards stay where they are, since they are already short of a replica.
Other replicas move only from over a share to under one, so no copy is wasted when the node returns. Its heirs bear its shards' load, but not their count. Otherwise each restart would shuffle the owners of an idle cluster.

## Owners

Spreading by count when idle and by load when busy would need a switch, and a
switch can flap. Instead a shard weighs its load plus a constant. A shard changes
owner only when a node is out of tolerance, and only across a gap of twice the
shard's weight, so the gap can't reverse. Load is averaged over 30 s. With 10% of
noise on every measurement, `TestOwnersFollowLoadWithoutFlapping` sees no shard go back.

The tolerance first had a flat floor of 500 requests a second, so that one busy
key in a quiet cluster wouldn't push the other shards off its node. The first real
growth to 12 nodes then ended with 110 to 215 shards owned by each, under a light
and fairly even load. The floor is now no more than twice the busiest shard's load,
and the next run ended with 149 to 185.

That test draws new loads at every run, and failed in under one draw of 16,000. A node at the very edge of the tolerance gave a shard to one that was only a little lighter,
and noise on that one's two heaviest shards then sent it back. A shard now moves only across a gap of the whole tolerance, where half had been enough.
