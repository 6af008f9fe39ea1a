# clients-leave-a-cluster-that-answers

**State.** Fixed in part.

**Found by** following up [an independent test of the rules of trust](../runs/trust.md), in which a second cluster had taken the ports of two stopped nodes.

**How it showed.** Two of a client's three addresses come to lead to another cluster, while the third serves. All four libraries went over to the other. Their writes were confirmed there, with a total of 4,000 for 12,000.

**Cause.** A library [follows over half of its addresses](learned-address-other-cluster.md), as it must after a restore. It did so at the moment that the count was reached, without trying the rest.
And the count never lapsed, so addresses that had been lent at different times added up.

**Fix.** Each answer of the client's own cluster starts the count afresh, or in Go each new connection to it. The library changes cluster only once it has also tried every other address since.

**A fault of the first fix,** which an independent review of the libraries found: with one address dead, a client never followed a restored cluster that lost another during the round.
Python, Java and TypeScript ended the round only at the address that began it, and now do at any that they come to twice. Go forgot what an address had named once a dial to it failed, and now keeps that until its own cluster answers.

**Cost.** After a restore that leaves some addresses dead, a client follows one round of its addresses later: a dial's time-out for each that is silent. It does not follow while an old node answers at one of them, unless that is retired.

**A second fix.** We had thought that a stranger on most addresses, while the rest are down, is just what a restore looks like. The stranger can tell, though: its map says whether it was restored, and from what.
A node that is sure that it has not replaced the client's cluster now says so in the header `Waybill-Unrelated`. All four libraries then follow only if that cluster has *all* their addresses.
Nodes of 1.3.0 send no such header, and libraries of 1.3.0 ignore it. A client that is moved on purpose to an unrelated cluster, while one of its addresses is dead, must now be restarted.

**Left.** [A new client may still take a stranger for its own](new-client-meets-a-stranger.md), and a running client still follows in the cases below.
In each, the client's own cluster is silent. Every node and the client hold the same and hear the same in both histories, which differ only in what the operator wants.

| The other cluster | It should be followed | It should not |
|---|---|---|
| has all the client's addresses | The operator has imported the records into it, and has moved the addresses. | The machines were given to another team. |
| has most addresses, and was restored from the client's cluster | The old cluster is lost. | It is a copy for a rehearsal, and the real cluster is down for a minute. |
| has most addresses and was restored, and the client's cluster has had a restore or a recovery too | The operator has restored the same backup again, and has given the first attempt up. | It is such a copy. |

The last row is wider than its proof, because a lineage does not name the cluster that it was restored from. A client that never followed would be safe in all rows. But the manual of 1.3.0 says that it follows, and a restore would then need every device restarted.
Clusters with keys of their own are told apart by TLS.
A client of plain HTTP is safe only if it sends `Waybill-Cluster`.

**Test.** `TestAClientKeepsToItsClusterWhileOneOfItsAddressesLeadsThere` and `TestAClientFollowsARestoredClusterThatLosesAnAddressMeanwhile` in `client`, and the cases `another-cluster`, `restored-cluster-loses-an-address` and `unrelated-cluster` of `clients/conformance`.
`test/known/clients-leave-a-cluster-that-answers` shows the first row that is left.
