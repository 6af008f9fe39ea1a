# many-peers-pin-admission-at-32

**State.** Fixed. It was new in 1.4.0. No answer was wrong.

**Found by** an independent test of the store, which looked for the cause of [the fleet's collapse](hot-owner-admits-too-little.md).

**How it showed.** Firewall rules made a round's packets cost about 18 ms, as those of 119 peers might. A shard that then turned hot got 705 of its 5,500 writes a second. Its writes waited 21 s, and other shards' 17 s.

**Cause.** Admission let in the work that rounds had lately done in 10 ms, and so charged a round's whole time to its calls. In 1.4.0 a round writes its packets itself.
Once those took 10 ms, each smaller round made the calls look dearer, and the limit fell to its floor of 32 and stayed there. Any other fixed cost did the same, such as waiting for a processor. One of 9 ms left the calls a tenth of the node.

The simulator did charge for each round and packet. But its machines stand for larger ones by having fewer, dearer calls, and 32 of those are more than a round's worth. So the floor hid the fall.

**Fix.** Admission [measures a round's overhead](../round-overhead.md), whatever it comes from, and lets a full round last three times as long (`admission/overhead.go`). The same load then had all its writes served, with waits of 0.2 s.

**Cost.** While the rounds' limit keeps calls waiting, nine rounds in every 2 s admit half as much. A node with a large overhead has longer rounds while it has a backlog, by at most 100 ms.

**Tests.** `TestCallsGetTheirShareWhateverARoundCostsWithoutThem` and `TestDearCallsAreNotTakenForAnOverhead` in `admission`.
In the simulator, `TestNodesWithDearRoundsServeAHotShardBesideOtherLoad` has cheap calls and dear rounds. Its p99 is 3.6 s without the fix, and 0.2 s with it.
