# outage-recovery-too-slow

**State.** Fixed in part.

**Found by** the drill `outage` and the sweep of load, before 1.0.0.

**How it showed.** The drill failed one run of three: 86 writes waited up to 13.8 s. It needs 6.3 to 7.5 s to recover, where the nodes are ready after 2 to 3.
[Starved nodes](starved-nodes-start-slowly.md) were once not ready 90 s after a kill of all, and 1,080 nodes [collapsed in handshakes](nodes-collapse-in-handshakes.md) at 30,000 writes a second.

    waybill drill --secure --scenario outage --seed 50328 --nodes 9 --shards 2000 --rate 14000 --clients 4500 --window 1m --node-cpus 10-18 --load-cpus 22-23

**Cause.** In the drill, the time goes to the clients' processors. Its 4,500 clients share two cores, which are full from the nodes' return until the backlog is gone, while the nodes' nine are half idle.
A third of that is TLS handshakes, and the last client gets its first answer only at the end. With more cores for the load, that took 4.2 s in place of 9 (one run, and two, on a busy machine).
The library made it worse: the hub servers that connected first dialled all their owners at once, ahead of clients that had no connection. The drill fails if any is left at its next outage.

In the simulator's seed 1359 the nodes are the limit, and a hub server's writes wait behind other clients' newer ones.

**Fix.** After an outage, a client dials no second node for 6 to 10 s. In alternating runs on an idle machine, the drill failed two of three before, and passed three of three after, with 7.7, 6.9 and 6.8 s beyond the outage.
The host withheld more from the runs that failed. The margin is still small, as the load's two cores need about 7 s for what is left. This does not help seed 1359; [the journal on load](../load.md#what-is-still-missed) has what was tried for that.
Six planned runs on the code of that day all passed, with 6.9, 7.8, 6.8, 7.9, 7.5 and 8.2 s.

**Cost.** For those seconds, most writes of a hub server are forwarded. Where the nodes are the limit, that took a simulated outage from about 8 s to as much as 10.5.
So a client dials at once if its node is still behind after a few seconds, and that scenario took 7.3 s (one draw).

**Test.** `TestAfterALongOutageAHubServerWaitsForANodeAndThenLetsOthersConnect` in `client/session`, and `test/known/outage-recovery-too-slow`, which is expected to fail.
