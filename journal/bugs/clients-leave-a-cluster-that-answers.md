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

**Left.** [A new client may still take a stranger for its own](new-client-meets-a-stranger.md), and a stranger on most addresses while the rest are down is just what a restore looks like. Clusters with keys of their own are told apart by TLS.
A client of plain HTTP is safe only if it sends `Waybill-Cluster`.

**Test.** `TestAClientKeepsToItsClusterWhileOneOfItsAddressesLeadsThere` and `TestAClientFollowsARestoredClusterThatLosesAnAddressMeanwhile` in `client`, and the cases `another-cluster` and `restored-cluster-loses-an-address` of `clients/conformance`.
