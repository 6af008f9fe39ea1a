# Links that lose packets

**Problem.** Between regions, with Linux's usual cubic and a loss of 0.1%, an independent test saw writes wait for over 10 s. We had missed it because our machines use BBR.
Cubic takes each loss for congestion. `ss` showed windows of 24 and 47 segments, with the rest of our bytes unsent. That is 0.7 MB a second at 40 ms, however wide the route, and a pair of nodes had one connection.

**Choice.** A distant link that has lost something is *braided*. Its bytes go in numbered chunks over as many connections as it needs, and the receiver puts them in order.
Each chunk goes to the first connection that can send it at once, by the kernel's own figures. So no byte, and no heartbeat, waits in a socket while another has room.

All runs are of 20 s, with packets of 1,500 bytes, 150 hub servers in one region and 2,000 shards. Nodes, load and delay line shared three cores of a crowded machine, so trust the ratios. Each figure is of one run, in ms.

| Round trips, loss, writes a second | Links | p50 | p99 | Longest |
|---|---|---|---|---|
| 12, 20, 25 ms; 0.1%; 35,000 | one connection, cubic (it carried 30,000) | 1,426 | 7,684 | 16,138 |
| | one connection, BBR | 67 | 196 | 339 |
| | **braided, cubic** | **60** | **111** | 269 |
| | the same with no loss, where nothing is braided | 56 | 105 | 175 |
| 20, 40, 70 ms; 0.1%; 20,000 | one connection, cubic (8 s; it carried 16,700) | 280 | 3,103 | 5,317 |
| | one connection, BBR | 68 | 148 | 252 |
| | **braided, cubic** | **71** | **148** | 379 |
| | the same with no loss | 67 | 130 | 182 |
| 12, 20, 25 ms; 1%; 15,000 | one connection, BBR | 51 | 281 | 549 |
| | **braided, cubic** | **51** | **108** | 455 |

A node added 8 to 18 connections for its two peers. [The rig](../bench/regions.md) repeats such runs. These used its forerunner, a script with the same delay line.

## Options

| Option | |
|---|---|
| Ask for BBR on each socket | It is a module that a stock kernel may lack, and that only root may choose unless it is allowed. It did no better than the braid, so we don't ask even where we could. |
| A connection for each lane, or each few shards | Not built. A loss would hold up only its own shards. But a round's packet, its heartbeat, its sync mark and its window are all for the pair, and would be paid for on each connection. A hot shard would still have only one. |
| UDP, or QUIC | Not built. It needs other firewall rules, and a congestion control of our own. We would lose the kernel's word on whether a machine is silent or a process only paused. |
| A fixed number of connections, in turn | Not built. A data centre would pay for it, and a chunk would wait behind a connection that is recovering. |

One order for the whole link means that each loss holds all up for about a round trip, as it does on one connection. At 0.1% that added 6 ms to the p99.

## Details that mattered

- **A data centre pays nothing.** The watchdog asks the kernel about each link ten times a second anyway. Only if it sees a least round trip of 2 ms and a repeat does the link change its framing.
- **First fit.** TCP widens only a window that was full. Spread evenly, all windows would only ever shrink.
- **An empty chunk follows a connection's last.** TCP learns of a loss from what arrives after it, and the last connection in use is often silent. At 0.1% this gained nothing that we could see (111 ms against 112). At 1% it took the p99 from 138 to 108.
- **A silent connection is relieved.** [Another repeats its chunks](bugs/one-strand-ends-a-link.md), and the link ends only if all are silent.
- **When no connection is added.** None is if the receiver is full, if nothing was lost for 10 s, or if [one segment in 6 is](bugs/heavy-loss-is-not-braided.md). There are 32 at most. Beside other traffic they take as many shares as they are.
- **A queue holds that off for only a second.** At first none was added while all showed a queue in their round trips. But [a route that has grown looks the same](bugs/grown-route-is-not-braided.md).
  Nor did that keep connections off a full route, as a new one takes the queue for its distance. So a link that is short of bandwidth takes many, and [carries less for it](bugs/thin-route-is-braided.md).

## Clients and snapshots

Neither is braided. A snapshot has a connection of its own, and eight run at once.
A client has a connection to each owner's node, and its calls in flight bound it before cubic does. One hub server alone, with `bench --regions 12ms,20ms,25ms --hubs 1`:

| Calls in flight, writes a second | p99 with no loss | At 0.1% |
|---|---|---|
| 256, the default; 4,000 | 62 | 61 |
| 4,096; 30,000 | 71 | 206 |

We first left it at that, as only a client that sends some 10,000 writes a second to each distant node feels it. But with owners in a and b, the same hub server in c had a p99 of 6.2 s.
A braid in four libraries is still not worth it. Order matters only within a shard, so Go's library now opens up to three more ordinary connections to a distant node, once each has over 256 calls out (`session/wide.go`).
Three runs then had a p99 of 85, 107 and 88 ms. From a they had 219 on a very crowded machine, and later 56 and 55. The other libraries send batches over HTTP, and we have not measured them so.
