# Naming the cause of load and of waits

An operator who saw a high p99 in the console could not tell why: it named no key, client, link or disk. Each node now samples its requests, and measures its waits where they happen.
That takes 0.44% of a small node's processor time. [The manual](../docs/operators/monitoring.md#why-writes-are-slow) says what is shown.

## Places, not traces

Tracing one write in a thousand was weighed, and not built. It needs stamps in the port, the router, admission and the owner. Its longest step would still be "waited for a majority",
which only other nodes can split into a link and a sync. And the majority hides one slow link or disk from most traces, though the next fault would expose it.
The figures that judge a [slow node](../docs/operators/monitoring.md#a-slow-node) would not do either. They take a long route for normal, and are about most of a node's links, never one.

So the core has three hooks: at the start of a round, at the end of a job of reads, and at a packet's acknowledgement. None runs for each call but a random number.
The price is that the parts don't add up to any one write's wait, and that time in a socket is not seen.

The core reads the clock once a round, so a starved node sees slow syncs, reads and links too, and so do its peers. Two rounds of each node involved are therefore taken off before a place is called slow.
The rounds' figure comes from a rarer share than the wait's (p99.9 for p99), as one is weighted by time and the other by packets.

## Distance

At first every link between regions was called slow, all the time, and those links could push a real fault off the list. A link's own past would not do as its measure, as one that is bad from the start would pass.
So the measure is the quickest trip between the two zones, on any of their links. Where each zone has one node, the way through the third is the only other witness.

## Which keys

A sketch such as Space-Saving would touch every key. A reservoir of 256 a second touches about 1,800 of 100,000, and keeps each key with its client. It is taken where requests enter, so forwarding counts nothing twice, and stale reads count.
The counting happens only when someone asks, outside the rounds. It has its own path between nodes, so the balancer's reports carry no users' data. A key that was sent 2,000 writes a second among 30,000 was shown with 2,011, and among 14,000 with 2,153.

## Does it name the right one?

Three nodes and the load shared two cores of a crowded machine. In each case, all that was called slow is listed.

| Harm | Called slow | Median, p99 in ms |
|---|---|---|
| `bench/causes WAYBILL nothing`, and before each of the next four | nothing | |
| `cpu` | queue on n1 | 0, 127 |
| `sync` | sync on n1 | 205, 311 |
| `narrow` | link between n1 and n2 | 238, 475 |
| `loss` | link between n1 and n2 | 475, 1,638 |
| `busy-disk` | sync on n1, though also before the neighbour began, with a p99 of 86: other programs shared that disk | 3, 139 |
| The same with bursts of 128 MiB | nothing: the sync's p99 was 47 | |
| 50,000 writes a second, all nodes on one core | queue on all three | 279, 1,245 on the worst |
| n1's store alone on `bench/slow-disk -delay 60ms`; writes to old keys after a restart, with its cache dropped | cold read on n1 | 59, 63 |
| All nodes on `bench/slow-disk -delay 25ms` | sync on all three, and their queues during the fill | 51, 102 |

In that last case clients saw a median of 40 ms: a sync's figure is that of its first write, which also waits out the sync before.
It also showed a wrong guess. Places were ranked by how far they passed a threshold, so the rare queues came before the disks that caused them. They are now ranked by what they add to the mean.

## Cost

These are from profiles of three nodes over 60 s at 30,000 writes a second, when each used a third of a core. Alternating runs could not have shown so little on that machine.

| Part | Share of the nodes' time | For each node |
|---|---|---|
| Observing, always | 0.44% | 1.4 ms a second |
| A console that asks every 2 s | 0.83% | 5 ms a look |

Together that was over 1%, so the console now asks every 4 s. A look costs the same at any load, and observing little more: `BenchmarkSecond` in `engine/observe` takes 0.8 ms for 100,000 requests, with warm caches.

## Disks

Merges take room and give it back, so the forecast compares the medians of the first and last thirds of six hours. That would notice a flood hours late, so the last five minutes rule if they give under an hour.
It is tested on made-up curves, and [one small disk](runs/lists-and-diagnosis.md) was watched until it was full. The two alerts have not been run in Prometheus.
