# slow-link

**State.** Open.

**Found by** an independent test of links, after 1.0.0.

**How it showed.** For 25 s, one node of five can receive only 2 Mbit/s, through a queue of 400 ms. The other four are sound, and could
carry all the load. Its peers fit what they send to that link, so it keeps its leases. It sees no queue of its own, so it is not
found slow, and keeps its shards. Writes to those wait at the nodes that forward them, for about as long as the link is slow.

**Cause**, by the lines of 1.0.0. a node judges only itself, by its own rounds and its own outbound backlog (internal/engine/core/standing.go:82, core/backlog.go:72, liveness/outlier.go:73-82).
A thin inbound link shows only at its peers, whose windows (liveness/window.go:95) keep the heartbeats on time. So it stays live and owner.
Calls for its shards are parked at the forwarding nodes for want of room (route/router.go:124, park.go:88), and come back after 4 s as NO_OWNER, "the shard has no owner at present".
The client then tries another node, which has the same queue. Clients with `Direct` were hardly hit (1 s); those without waited.

**Fix.** None has been tried yet.

**Test.** `test/known/slow-link`, which is expected to fail.
