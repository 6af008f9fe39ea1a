# new-client-meets-a-stranger

**State.** Fixed for a client that both clusters answer, for one that is told its cluster, and for an outbox that has reached its cluster before. For any other, no fix is possible if only the stranger answers in time.

**Found by** following up [clients-leave-a-cluster-that-answers](clients-leave-a-cluster-that-answers.md).

**How it shows.** One of a new client's addresses leads to another cluster, and there is no TLS. If that one answers first, the client's writes are confirmed there.
With TLS, clusters that share an authority are told apart only by the names in their certificates.

**Cause.** The first answer tells a client which cluster is its own.

**The first attempt, which was undone.** Without TLS, all four libraries first asked up to four more of their addresses, for a second, or in Go for a quarter. They went on once over half named the same cluster, or if none named another in time.
Otherwise they sent nothing until over half agreed and none contradicted. [The patch](../runs/new-client-asks-its-addresses.patch) has that, with its tests. An independent test found three bugs in it, each with a stranger at one of three addresses:

| Name | How it showed | Cause |
|---|---|---|
| `canvass-hands-a-client-to-the-stranger` | At round trips of 160 to 200 ms, 21 of 43 Go clients whose own cluster had answered first wrote to the stranger. Without the patch, none of 17 did. | Other dials went on while the first was asking. The stranger's found nobody left to ask, and so won. |
| `short-call-ends-the-canvass` | After a first read with a time-out of 0.3 s, 18 of 40 Python clients wrote to the stranger. Java had the same line. | The caller's deadline ended the wait, and the silence counted as consent. |
| `pause-stops-a-new-client-for-good` | A client met its own cluster first, while its other node was paused for 3 s. It never sent anything. | A dispute ended only once no address contradicted. All four libraries had that rule. |

It cost sound clusters too: at a round trip of 600 ms, Python's first write took 4.6 s for 2.4 s. With a wait of a second in Go, `TestAPausedNodeDoesNotHoldUpADial` took 1.25 s for its 0.25.

**Not chosen.** To go with the majority would end each dispute. But if two of three addresses were given away, every client would then write to the stranger, also one that had met its own cluster first.

**Fix.** The first attempt had only a vote of the addresses, so it had to choose between stopping clients and trusting a majority. The second also asks each cluster for evidence.
A new client without TLS sends up to five of its addresses in the header `Waybill-Addresses`. A node answers with `Waybill-Listed` if its map has a node at every one of them.

| What the client hears | What it does |
|---|---|
| A cluster lists all the addresses. | It takes that cluster at once. A stranger that has taken over some of the addresses does not list the others. |
| No cluster lists them, and only one answers. | It takes that cluster, once every address has answered or failed. It waits for a second after the first answer, and for as long again as that answer took. |
| No cluster lists them, and two answer. | It sends no write, and says that the addresses lead to more than one cluster. It goes on once one cluster answers alone, at over half of the addresses. |

The third row is for clients whose addresses are gateways or other names, and for nodes of 1.3.0. Nothing there shows which cluster is the stranger: it may have one address of three, or two. So the client stops, with an error that names the mistake.

The three bugs of the first attempt are gone by construction:

| Bug | Why it is gone |
|---|---|
| `canvass-hands-a-client-to-the-stranger` | In Go, each dial makes its own check against all the other addresses. In the other libraries, all calls share one round of questions. |
| `short-call-ends-the-canvass` | The questions have their own deadline. A caller that gives up gets a time-out, and the next caller joins the same round. |
| `pause-stops-a-new-client-for-good` | One answer from a cluster that lists the addresses is enough. A client with gateways goes on once the stranger is gone and most of its addresses answer. |

**Cost.** With TLS or with one address there is none. Otherwise a client in Go pays nothing if its addresses are the nodes' own, and the other libraries make one request to each address, all at once, before their first.
A client whose addresses are not listed starts about a second later while one of them is silent.

**What no asking can mend.** If only the stranger answers, two histories look the same. In both, the client has the addresses A, B and C, of which only A answers.
In one, A is its cluster, which has a majority without B and C, and the write must go there. In the other, A was given away and B and C are cut off, and it must not. No wait is long enough to tell them apart.

**A second look,** by reasoning alone, confirms that proof, and the script plays its second history. We tried these against it:

- The client could demand that A's map lists B and C. But a sound client's addresses may be gateways, other names, or nodes that were removed, so the map can be the same in both.
- It could remember its cluster on disk. [An outbox now does](clients-leave-a-cluster-that-answers.md), but one that is new has nothing to remember.
- Its program could name the cluster. All four libraries now take `cluster` for that, and then use only that cluster or a real restore of it. A program that gives none is left as it was.

**Test.** `TestANewClientTakesTheClusterThatListsItsAddresses` and `TestANewClientSendsNothingWhileItsGatewaysLeadToTwoClusters` in `client`, and the cases `stranger-at-a-nodes-address`, `stranger-at-a-gateways-address` and `named-cluster` of `clients/conformance`.
`test/known/new-client-meets-a-stranger` plays the history in which only the stranger answers a client that names no cluster, and is expected to fail.
