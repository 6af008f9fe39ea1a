# News of owners

A hint in a reply teaches one caller about one shard, and on the fleet a hub server calls each shard every 8 s.
So a node that had given all its shards away still got three quarters of its calls 4 s later, and the maps that nodes gave out were as stale.
From format 9 on, changes of owner spread by gossip, in packets that go anyway. Such a node now gets 13% of its calls in the second second, and those are its scanners'.

## The design

Each node keeps a ring of the latest changes (`route/news.go`). It adds one when its own replica sees the leader change, or when a trusted node passes one on. For each listener it remembers only a count.

| Listener | When it is told | How much |
|---|---|---|
| A partner of the node's [clock](time.md) | In the next packet, so within a heartbeat | All. Partners form a random graph, so this reaches every node of an idle cluster too. |
| Any other node | In the next packet, if one ever goes | The latest 64 |
| A stream that was opened with `Waybill-Hints` | Just before the next reply | The latest 64, as notices that hold one `Hint` each |

A hub server calls some node every few milliseconds, so it hears almost at once, from whichever node that is. Only the Go library sends calls straight to owners, so no other library changed.
An older library does not ask and gets nothing, and an older node ignores the header. A hint keeps its term, so one that comes late or twice does no harm.

## The options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| The old owner pushes to all its hub servers and links | That is 1,000 packets from the one machine that is starved, and none from one that has died. |
| The new owner pushes | So many packets could stall a node of two cores, which would then [give way](first-stall.md) in turn. A newcomer has no links to push on. |
| Each node floods its partners at once | Shards go home one by one, and each would cost every node 16 packets. |
| A hint yields to a newer placement in the map | The map is wrong for as long as the copy takes, and says nothing of failovers. |
| **Gossip in packets that go anyway** | It takes no packet, and needs no particular node to be well. |

A hint from a forwarded call's reply is not passed on. Replies are taken from nodes that are not trusted yet, and one wrong term would otherwise reach the whole cluster.

## The rig

The rig runs many real nodes on four cores, with all their clocks slowed alike. It has no TLS, its data is in memory, and a sync is a sleep. [Its patch and scripts](runs/slowed-time.patch) switch each change by itself.
These are single runs of 30 nodes on a crowded machine, so trust the counts more than the waits.

| | Without | With |
|---|--:|--:|
| Calls to a node that gives its shards away, in percent of the usual, in each of its first three seconds | 105, 83, 78 | 34, 13, 10 |
| Writes that are forwarded while two nodes are starved; 12.8% are scanners' | 20.1% | 12.8% |
| Writes that are forwarded after growth to 39 nodes, with 2,000 shards | 16.2% | 12.9% |
| Writes over 50 ms while two nodes are starved | 1.59% | 0.95% |
| Bytes between nodes for each write, in the same runs | 904 | 890 |

An earlier run had forwarded half of all writes after growth from 60 nodes. We did not repeat that size, and the planner has changed since.

## What is left

- A hub server that has had no reply since a change makes one call to the old owner.
- A hub server without a connection to the new owner calls through any node meanwhile, which may be the starved one.
- Scanners stay with a node that has given its shards away, until it is judged too slow even to forward.
