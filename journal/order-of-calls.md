# One place in the order for each write

**The problem.** An independent test found five ways in which a client's writes lost their order once one had a part. Four were in Go, which had
the rule twice. One copy went by a write's own key, and the other by shards, and only for writes without an id. "Earlier" meant a call's number in one place and an identity in another.

## The rule

A write has one set of records and one position, from its first call until it has a final answer. Two writes that change the same shard apply in the order of their positions.
Go sends the earlier write again for the later one's sake (`client/session/order.go`). The other three libraries cancel it, each in one function that first waits for earlier calls.

Go's position is an era, a seq and a count of calls. The era orders identities. A new write takes the highest seq that had been made before its call, so it follows every id that `NewID` gave before it.
A retry takes its own seq, or the position of the call that it takes over from. It is then moved between its neighbours in the lane. So lanes are sorted, a write waits only for a lower position, and no cycle can form.

| Tried or weighed | Why not |
|---|---|
| Order by the number of the call | Retries that come out of order wait for each other: the lane goes by seq, and the crossing by number. |
| Order by seq alone, with the writes that lack one last | A retry passes an earlier write that is still waiting for its id. |
| `NewID` waits only for the unsent writes of its key's shard | This was built first. The random test broke it at its seed 2,294: the id was for a write with a part, an earlier write to that part's shard got a higher seq, and after a restart nothing else told their order. |
| `NewID` gives the earlier writes their ids at once | A write whose save fails could then no longer take the later ones with it as not sent. |
| Keep every write that was given up | Memory has no bound. |
| Refuse new writes at the bound | Only a new write has the old ones sent again, so the client would stop for good. |

So a call that takes an id ahead waits for all earlier writes without one, in all four libraries. That costs only programs that mix the two ways, and only while a write cannot be sent.
That proved too dear, since a dead shard's writes cannot be sent for days. See [how the wait was narrowed](bugs/new-id-waits-for-a-dead-shard.md).

One mistake was made on the way. A late retry of an earlier run goes ahead of new writes in its lane, so a third write followed the one that was out, and passed the retry. A write now waits while its lane begins with another identity.

## The test

`clients/conformance/callorder` plays a seeded program, and judges histories, calls that waited, and writes that ended unsent. The case `parts-random-order` runs 96 seeds on each library with real nodes.
`TestRandomCallsKeepTheirOrder` runs thousands on the Go library on virtual time. Only Go's queues can be made short, so only there do the stories fill them.

Purely random steps did not find the TypeScript bug in some 300 stories, because the first call that waits blocks the line. They found the second retry in 1 of 3,000. So three steps now set a scene: `bridge`, `resume` and `flood`.
With those, the libraries of d1df6ef1 fail as follows. The stories were sorted by a script, and one of each kind was read.

| Bug | Of 3,000 seeds on virtual time | The first seeds |
|---|--:|---|
| [go-retries-cross-a-part](bugs/go-retries-cross-a-part.md) | 695 | 10, 11, 14 |
| [go-second-retry-loses-its-place](bugs/go-second-retry-loses-its-place.md) | 80 | 14, 34, 46 |
| [go-part-passes-an-unsent-write](bugs/go-part-passes-an-unsent-write.md) | 100 | 96, 144, 152 |
| [go-forgets-an-abandoned-part](bugs/go-forgets-an-abandoned-part.md) | 60 | 71, 119, 183 |

With real nodes, TypeScript's library of d1df6ef1 fails several of the 96 seeds, such as 44 and 45, by [cancelling a write whose caller waits](bugs/typescript-cancels-a-waiting-write.md).

