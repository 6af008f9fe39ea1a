# late-node

**State.** Fixed. The node gives its shards away only from format 4 on.

**Found by** an independent test of links, after 1.0.0.

**How it showed.** For 30 s, all that one node of three sends arrives 400 ms late, as after a change of route. Nothing is lost, and the link's
rate has no limit. The other two are sound, and the load is light. Writes to the late node's shards waited for as long as the delay lasted.
In the simulator, all writes did if every link became 200 ms later.

**Cause.** A window took any delay beyond the quickest round trip ever for its own queue. So it fell to about 5 KiB a round trip, and stayed there.
And nothing found the node slow: see [slow-link](slow-link.md).

**Fix.** If packets stay late, the window closes until all that it let through has arrived. What delay is left is a detour, and is allowed for (`liveness/detour.go`).
Without closing it, a very thin link passed for a detour, as even the least window queues there. The late node also gives its shards away. The test's longest wait is now about 2 s.

**Cost.** After a change of route, a link carries no entries for about three of its delays. A very thin link stands idle for a moment every 4 s.

**Test.** `TestLinksThatAreAllLateStillCarryTheLoad` and `TestANodeWithBadLinksGivesItsShardsAway` in the simulator.
