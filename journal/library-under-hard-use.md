# What proved awkward in the Go library

An outside review wrote a scanner on the library, and had to work around six things. Four had one obvious mend. Two were choices: how to let a program save an id that does
not exist until the first send, and how to keep order when a write ends unsent. We chose a callback for the first, and for the second let later writes to the same key fail with it.
These were weighed by argument. No number decided them.

| Awkward | Now |
|---|---|
| `Dial` blocks while offline | `New` returns at once. `Dial` stays, for tools that want to hear of a bad address or token. |
| `Retry` and `History` only block | `RetryAsync`, `HistoryAsync` |
| `Retry` reports `EXPIRED`, where `Write` looks the outcome up | Both look it up. `Config.ReportExpired` is for the load generator and the command line, which want to see the window. |
| A sample of the time went stale after a minute, and held up the next write | It is stale when its error could pass the grace: after half an hour, by default. [Since then](bugs/future-id-holds-up-its-shard.md) it is 65 s, which only a client that sleeps reaches. |

After a longer sleep a write still waits for one round trip. We could stamp it from the old sample, but it might then get less than its whole window, which is a promise.

## An id to save

`WriteAsync` could return the id, but only by stamping at the call. A write that then waits offline would expire, and one that doesn't could leave before it was saved.
So `SaveAndWriteAsync` calls back at the moment of stamping, and holds the write, and those behind it in its shard, until that returns.

## After `ErrNotSent`

A write's deadline passes offline, the network returns, and the next write to the key applies. The caller may issue the first again, but no longer in its place.

| Option | Trouble |
|---|---|
| Give it an id after all, and call it unknown | "Not sent" is the more useful answer, and a deadline would shed no load. |
| Fail the later writes to its shard | Callers can't see shards, so unrelated keys would fail. |
| Close the key until the caller has heard | The natural place to issue it again, its callback, would be refused. |
| **Fail the later asynchronous writes to its key, with callbacks in order** | A write that another goroutine issues at that very moment can still go first. |

In 1.0.0 blocking writes were left out. Calls have an order whatever their kind, so now they are not. A program that needs an exact order gives its writes one context, or one that never ends.

## The longer life of a sample broke recovery from an outage

With the drills' short window, a sample used to go stale during an outage. So by luck a backlog stayed in its client until some node had told the time.
Once samples lasted, hub servers sent their backlogs to nodes that were still starting. After 15 s down, a write took 2.1 to 2.3 attempts where it had taken 1.02.
With the default window the luck had never held.

Now a client that connects after three dials have failed doubts its sample, whatever its age. Neither the fake cluster nor the simulator had a node that accepts a backlog and refuses it.
`TestABacklogWaitsUntilAClusterThatIsStartingKnowsTheTime` has.

Attempts are back to between 1.02 and 1.15. The waits depend on the machine as much as on the code. On one 8-core virtual machine, with three cores for the nodes,
writes waited 13.6 and 13.7 s beyond the outage before the bug, and 10.2, 11.3, 13.7, 14.0 and 14.5 s after the fix. All of those miss the 10 s, probably because the backlog is more than those cores can work off in that time.

    waybill drill --secure --faults blackout --duration 36s --shards 2000 --rate 14000 --clients 6000 --window 1m --node-cpus 0-2 --load-cpus 3-7
