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
