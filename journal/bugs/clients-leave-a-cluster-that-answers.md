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

**A third fix.** The second still let an unrelated cluster win if it had all the addresses, which a client with one address always meets. We had called that beyond mending, since an operator who has imported the records may want it.
But the operator can say so. All four libraries now never follow a cluster that says `Waybill-Unrelated`, and a program that wants to move names the new cluster.
A cluster that was restored with `--rehearsal` says it too. It lists its own id among its predecessors, which needs no new format, since nodes of format 9 keep that list. A real restore of a rehearsal has another id, and so is followed.

An outbox forgot its cluster at each restart, and was then [a new client](new-client-meets-a-stranger.md). Its file now has the cluster's id, where older libraries pass it over. A file without one takes the first cluster that it reaches, as before.

A lineage with a recovery left every restored cluster in doubt, since it might be that of another restore of the same backup. So clients now send their first and their present cluster in the header `Waybill-Known`,
and a node that has replaced neither says `Waybill-Unrelated`. That adds about 50 bytes to each request over HTTP.

| Weighed | Why not |
|---|---|
| Save the lineage that the outbox was last served under | Nodes refuse a client that names a recovery which they lack. If the operator gave that recovery up, no restart would free the device. |
| Save only the present cluster | An outbox that had followed one restore would never follow a second restore of the same backup. So the file keeps the first cluster too, and nodes are asked about that. |
| Take any lineage that is not a listed predecessor's for a stranger's | Running clients would not follow a second restore of the same backup. |

**Its cost.** After an import into a new cluster, or with a development cluster that is founded anew, a running client must be restarted, and an outbox must be given the new id.
An outbox whose first contact was with a stranger keeps to that one until it is told otherwise. A client that began on a restore which was then given up for another restore of the same backup must be restarted, and an outbox told, unless the two were backed up to one place.

**Left.** A client still follows most of its addresses, while its own cluster is silent, to one of these. At its start, [most of those that answer](reopened-outbox-shuns-a-smaller-restore.md) are enough.

- A restore of its cluster that was a rehearsal, but was not declared as one, or was made in format 8 or runs on nodes of 1.4.0. A detached copy of a restored cluster is such a one too.
- Any restored cluster whose nodes are of 1.4.0, if the client is running and its own cluster has had a restore or a recovery.
- The first cluster of an outbox that has followed a restore and was then restarted, unless that cluster is retired. An operator may have given the restore up.
- A restore of its first cluster that was given up and not retired, [unless the client knows its own to be the later](outbox-goes-back-to-a-given-up-restore.md).
- A cluster that was restored twice in format 8, and so does not know its ancestors, or any cluster of 1.3.0.

A client of plain HTTP is safe only if it sends `Waybill-Cluster`.

**Test.** `TestAClientKeepsToItsClusterWhileOneOfItsAddressesLeadsThere` and `TestAClientFollowsARestoredClusterThatLosesAnAddressMeanwhile` in `client`, and the cases `another-cluster`, `restored-cluster-loses-an-address`, `unrelated-cluster`, `rehearsed-cluster`, `restored-stranger`
and `outbox-remembers-its-cluster` of `clients/conformance`. `test/known/clients-leave-a-cluster-that-answers` shows the first case that is left.
