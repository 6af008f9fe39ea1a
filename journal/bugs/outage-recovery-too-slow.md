# outage-recovery-too-slow

**State.** Fixed. The drill's margin is small.

**Found by** the drill `outage` and the sweep of load, before 1.0.0.

**How it showed.** The drill failed one run of three: 86 writes waited up to 13.8 s. It needs 6.3 to 7.5 s to recover, where the nodes are ready after 2 to 3.
[Starved nodes](starved-nodes-start-slowly.md) were once not ready 90 s after a kill of all, and 1,080 nodes [collapsed in handshakes](nodes-collapse-in-handshakes.md) at 30,000 writes a second.

    waybill drill --secure --scenario outage --seed 50328 --nodes 9 --shards 2000 --rate 14000 --clients 4500 --window 1m --node-cpus 10-18 --load-cpus 22-23

**Cause.** In the drill, the time goes to the clients' processors. Its 4,500 clients share two cores, which are full from the nodes' return until the backlog is gone, while the nodes' nine are half idle.
A third of that is TLS handshakes, and the last client gets its first answer only at the end. With more cores for the load, that took 4.2 s in place of 9 (one run, and two, on a busy machine).
The library made it worse: the hub servers that connected first dialled all their owners at once, ahead of clients that had no connection. The drill fails if any is left at its next outage.

In the simulator's seed 1359 the machines lose power, so no dial is refused. Each client had three under way, one to each node, and did not count that as an outage.
When the power came back, TCP completed all three within a second. So 1,536 clients cost the starting nodes 6,677 handshakes, and some whose turn came after their 5 s had no connection for 12 s.

**Fix.** After an outage, a client dials no second node for 6 to 10 s. In alternating runs on an idle machine, the drill failed two of three before, and passed three of three after, with 7.7, 6.9 and 6.8 s beyond the outage.
The host withheld more from the runs that failed. The margin is still small, as the load's two cores need about 7 s for what is left.
Six planned runs on the code of that day all passed, with 6.9, 7.8, 6.8, 7.9, 7.5 and 8.2 s.

When one of three or more unanswered dials is accepted, the client calls off the others, asks that node to keep it while it starts, and dials no other for 4 s.
Seed 1359 went from 14.8 s to 7.8, and three other draws of it took 7.7 to 7.9. Calling off the dials alone gave 11.3 s. Holding back the dials to owners too, as after other outages, gave 8.4 s, and a higher p99 afterwards.

**Cost.** For those seconds, most writes of a hub server are forwarded. Where the nodes are the limit, that took a simulated outage from about 8 s to as much as 10.5.
So a client dials at once if its node is still behind after a few seconds, and that scenario took 7.3 s (one draw).
If the node that accepts after such a silence is paused, the client loses those 4 s, for each such node that it meets. With two of five paused, an independent test saw waits of 9.9 s, where they had been 1 s.

**Test.** `TestAfterALongOutageAHubServerWaitsForANodeAndThenLetsOthersConnect` and `TestDialsThatPiledUpInASilentOutageCostOneHandshake` in `client/session`, and seed 1359 in the simulator's `TestHardScenariosKeepTheLimitsThatAlwaysHold`.
