# slow-node-sends-no-follow-ups

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the core.

**How it showed.** With `--replicas 1`, one of three nodes ran for 20 ms of every 140. It applied each write at once, but none of its follow-ups left until the slowness ended, 30 s later. Nothing was lost or doubled.

**Cause.** A node that is much slower than its peers refuses what it would forward, so that clients move to other nodes. It refused its own deliveries too, which can try no other node. With more replicas it soon owns nothing, and so has none.

**Fix.** It forwards its own deliveries to a known owner, if the link has room (`route/router.go`).

**Cost.** The slow node does that work. On a link without room, a delivery is still refused, and sent again later.

**Test.** `TestSlowNodeSendsClientsAwayButDeliversItsFollowUps` in `internal/engine/route`.
