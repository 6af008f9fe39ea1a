# dead-shards-empty-the-balancer

**State.** Fixed. 1.3.0 has it.

**Found by** an independent test with five nodes, of which two died.

**How it showed.** Two fifths of the shards still had all their replicas. But every survivor failed `/readyz?traffic` and `/readyz?pod`, so a load balancer or the chart's Service had no node left.

**Cause.** One replica without an owner made its node unfit for clients, although no other node could do better for that shard.
The same held for a node that had restarted or rebooted beside such a shard, and for one with a shard that was closed after a forced recovery.

**Fix.** A node whose only trouble is with some of its shards takes traffic, as long as another of its shards serves (`servesOtherShards` in `core/health.go`).
It must still have the time, be in touch with its peers and have a working disk. gRPC's health check follows `/readyz?traffic`. Plain `/readyz` fails as before, with the same reason.

The chart has one probe for both its Service and its disruption budget. So `/readyz?pod` passes only on as many of those nodes as keep half of the pods ready, by the rule that nodes already used while they search their stores (`node/standin.go`).

**Cost.** A node that alone can't reach one shard's owner now keeps getting that shard's clients from a load balancer. The libraries leave such a node by themselves.

**Test.** `traffic_test.go` in `internal/verify/sim`.
