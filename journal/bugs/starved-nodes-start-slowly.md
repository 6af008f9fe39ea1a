# starved-nodes-start-slowly

**State.** Open, as part of [what starved nodes miss](overload-loses-goodput.md). We saw a slow start, and no start that did not end.

**Found by** [an audit on a starved machine](../runs/audits.md#findings), before 1.0.0: a node was not ready 90 s after all had been killed.

**How it showed.** We gave that drill's three nodes one core between them, beside twelve busy loops, and the load another:

    waybill drill --seed 50313 --duration 40s --faults kill-all --rate 1000 --shards 2000 --clients 500 --secure --node-cpus 30 --load-cpus 31

All were ready 54 s after the kill with 1.0.0. They took 57 s before [the fix for handshakes](nodes-collapse-in-handshakes.md), and 62 s after, in one run each.
With no busy loops, and the load on the same core, five kills took 7 to 11 s each. Writes then waited up to 19 s, and no answer was wrong.

**Cause.** Want of processors, as far as we saw. A process needed 6 to 9 s to open its data, and then had 2,000 shards to take up and 500 clients to greet.
Pauses of over 2 s also made each node [lose the time](../wrong-clocks.md), for 20 to 37 s. But 1.0.0 has no such rule, and was hardly faster.

**Fix.** None. Three nodes with 2,000 shards need 0.7 to 1.2 s of CPU in all to start, and a profile shows no one cause. Making huge pages more slowly gained nothing.

The script's quota gives all three 0.5 s of CPU in its 10 s. We let it run for 28 s, on cores that the simulator used too, and in no run were all ready.
The nodes had then used 2.8 s as they are, 2.3 s [without huge pages](../runs/start-without-huge-pages.patch), and 2.6 s with `GOGC=off` as well, in one run each.

`status` once said `UNAVAILABLE` just after `init`, in one of ten starts of two clusters under the race detector on four cores. Ten more such starts, without TLS, were all healthy in four looks each. The cause is not known.

**Test.** `test/known/starved-nodes-start-slowly` shows a slow start with no load, and `test/known/overload-loses-goodput` a recovery that is short of processors. Both are expected to fail.
