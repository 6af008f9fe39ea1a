# returned-node-deadlocks-a-rebuild

**State.** Fixed. Nothing was lost. 1.3.0 has it.

**Found by** an independent test of the core.

**How it showed.** n2 rebooted while n1 was away, and the operator did without n1. n1's replicas were rebuilt elsewhere. Later n4 died for good, and n1 came back.
The balancer placed n4's replicas on n1, and 34 of 64 shards then stayed at two replicas. No command that `status` named ended that.

**Cause.** n2 had noted that it went on without n1, so all its replicas had to ask their voters again before n2 could heed n1. It put that off while n4 was away, to keep its shards serving.
But n4 stayed a member until n2 had copied its shards to n1, which it could not do while it ignored n1.

**Fix.** [Only the replicas that have a voter on the returned disk ask again](returning-node-stops-serving-shards.md), and n2 puts the return off only if one of those has another voter that is away. Here n1 votes nowhere, so n2 heeds it at once.
On six real nodes the rebuild now ends 20 s after n1's return.

**Left.** With five replicas, a shard can serve while it has both the returned node and a dead one. The return is then put off until that shard has replaced either of them.

**Test.** `TestReturnedNodeCanTakeADeadOnesReplicas` in `internal/verify/sim`.
