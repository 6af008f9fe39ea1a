# outage-recovery-too-slow

**State.** Open.

**Found by** the drill `outage` and the sweep of load, before 1.0.0.

**How it showed.** The drill failed one run of three: 86 writes waited up to 13.8 s. It needs 6.3 to 7.5 s to recover, where the nodes are ready after 2 to 3.
Starved nodes were once not ready 90 s after a kill of all, and 1,080 nodes collapsed in handshakes at 30,000 writes a second.

    waybill drill --secure --scenario outage --seed 50328 --nodes 9 --shards 2000 --rate 14000 --clients 4500 --window 1m --node-cpus 10-18 --load-cpus 22-23

**Cause.** Not known.

**Fix.** None has been tried since 1.0.0. [The journal on load](../load.md#what-is-still-missed) has what was tried before.

**Test.** `test/known/outage-recovery-too-slow`, which is expected to fail.
