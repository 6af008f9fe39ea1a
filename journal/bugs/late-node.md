# late-node

**State.** Open.

**Found by** an independent test of links, after 1.0.0.

**How it showed.** For 30 s, all that one node of three sends arrives 400 ms late, as after a change of route. Nothing is lost, and the link's
rate has no limit. The other two are sound, and the load is light. The late node keeps its leases and its shards, but takes the
delay for a queue of its own making, and shrinks its send windows to a few KiB. Writes to its shards then wait for as long as the delay lasts.

**Cause**, by the lines of 1.0.0. 1. internal/engine/liveness/window.go:87-96: `distance` is the quickest round trip ever (and at most 250 ms), and is reset only when the peer restarts. Any later rise of over 100 ms is taken for our own queue, so the window falls to about 5 KiB a round trip (13 KB/s) and stays there.
2. The throttled node keeps its leases, and is not found slow: liveness/outlier.go:75-79 blames no node while its peers serve under 40 calls a second (`idle`), or while their own `Round` is raised by their links to the late node (core/standing.go:82, core/backlog.go:72).

**Fix.** None has been tried yet.

**Test.** `test/known/late-node`, which is expected to fail.
