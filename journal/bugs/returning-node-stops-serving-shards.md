# returning-node-stops-serving-shards

**State.** Fixed. Nothing was lost. 1.3.0 has it.

**Found by** an independent test of the core.

**How it showed.** n1 was cut off, n2 rebooted, and the operator did without n1. Later n3 died, which stopped the 11 shards of 64 that n1 and n3 shared.
When n1 came back, 10 more shards stopped. Those were shards of n2 and n3 that n1 had no part in, and they waited for the dead n3.

**Cause.** A disk notes the voters that it has gone on without, and [asks all voters again](copy-that-did-without-overrules.md) when one of them returns. It did so in all of its replicas, and each of those then needed the word of n3.

**Fix.** Only the replicas that have a voter on the returned disk ask again (`core/readmit.go`). The question is there to stop a disk from a copy of the cluster and the returned disk from forming a majority, and they can form one only where both vote.
If the returned node's mark shows that the disk has lost something, all replicas still ask.

**Left.** A shard of n1, n2 and n3 waits for n3 although two of its voters are up, since only n3 can tell whether n2's disk is from a copy.
The node counts as in doubt for as long as that lasts, so if it restarts meanwhile, its other shards with n3 wait as after a reboot.

**Cost.** One pass over the node's replicas for each packet of a peer whose return is put off.

**Test.** `TestReturnedNodeStopsNoShardThatItIsNotIn` in `internal/verify/sim`.
