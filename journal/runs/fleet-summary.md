# Parcelwise's fleet, measured

The load is Parcelwise's: 250,000 writes a second from 60,900 clients, with 2,000 shards, TLS, tokens, a continuous backup and a follow-up on each cash write.
It ran for half an hour on 120 two-core virtual machines in 3 zones. Each figure is from one run, and speeds vary between runs.
**All on this page are of version 1.0.0**, shortly before its release (`c312e23` in this table). No later version has run on a fleet.

| | Measured | The aim |
|---|---|---|
| Answers, in an audit of all 462 million writes | none lost, doubled, reordered or stale | met |
| Latency outside the faults | p50 21 ms, **p99 84 ms** | **missed**: a p99 of 50 |
| The longest wait when a machine loses power, is paused, has a slow disk, is destroyed or is restarted | 1.2 to 1.6 s | 2 s |
| When a zone is cut off for 30 s, and when it returns | 2.6 and 2.9 s | 3 s here; [2 s is promised with room](../../docs/guarantees.md#how-long-a-request-can-wait) |
| When all scanners reconnect at once | 0.8 s | |
| When all machines lose power | 9.2 s beyond the outage | 10 s |
| The median node's memory in the second quarter of an hour | 551 MiB at first, and then level at 578, of 1,024 | level |
| The best rate with a p99 of 50 ms, without the backup or follow-ups | **130,000** a second; 220,000 and 280,000 had 60 and 61 ms | **missed**: 500,000 |
| The nodes' CPU a write | 186 µs | |
| CPU that the hosts withheld | 7% of the median machine, and 25% of the worst | |

**The tail follows the time that the hosts withhold.** On machines that lost under 5%, one of a hub server's writes in 200 took over 50 ms. On those that lost 10 to 15%, about one in 20 did.
These machines also make packets dear, as their traffic goes through tunnels on their own cores. A hub server has only a few requests a second for any one node, so each write pays for packets of its own. Fewer, larger machines do much better: see [sizing](../../docs/operators/sizing.md).

## A thousand nodes

1,008 nodes, 21 to a machine, were founded and carried 5,000 writes a second with a p99 of 177 ms, at `f3518ab`. The loss of a machine cost 1.2 s, and the audit of all 413,299 writes was clean. That is all that has been shown at this size:

- 30,000 a second, with a fifth of a core for each node, ended in [a collapse in handshakes](../bugs/nodes-collapse-in-handshakes.md). The fix for that is tested only with 100 nodes on one machine.
- The audit of an earlier run of 1,080 nodes reported seven breaches of linearizability, [very probably because the load machines' clocks had drifted](fleet.md#a-thousand-nodes) past the bound that it was given. The clean run had one clock, and no such allowance.

[bench/fleet](../../bench/fleet/README.md) has the commands, and [the journal](fleet.md) has every run, with the failures.
