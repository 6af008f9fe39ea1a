# Writes with parts in the libraries and their outboxes

[A write with parts](atomic-writes.md) changes several shards, and an owner keeps a client's order only in its own. So each library and each outbox now keeps that order itself, by one rule.
An offline hand-over is never refused for having passed its own collections. The price is that writes which cross go in turn, at two round trips each.

[The manual](../docs/clients/atomic-writes.md#in-the-libraries) has the calls of each library.

## The order

The outbox's machine has a lane for each shard, and lanes did not wait for each other. It now lists each write in the shards of its parts too (`machine/parts.go`).
**A write gets no id while an earlier unsettled write has another home and shares a shard with it.** The rule needs nothing new in the file, because the queue's order and the parts' keys are there already.
So it holds across restarts, and in a backup. The asynchronous writes of Java, Python and TypeScript run the same machine.

Plain calls in those three libraries already went one at a time. They needed the rule in three places: where a stuck call lets other shards' calls pass, between plain and asynchronous writes,
and for a write that ended as `UNKNOWN`. A later write of the same identity shuts such a write out only in its home, so the library now cancels it before a write that would cross it.

| Option | Verdict |
|---|---|
| Wait for *any* earlier write that has a part in the shard | Built first, as it needs only the head of each list. With the driver in `key`, a backlog of 2,000 took 94 s on 64 shards, and 18 s on 2,048. |
| **Wait only for writes of another home** | Chosen. The same backlog takes 3.6 s on both. |
| Give the ids ahead, and hold back the sending | Not built. It would save the claim's round trip. But held ids age, and they would use up the room that the write ahead of them needs for a new id. |
| Name the other shard's write in `after` | Not built. Each owner would have to ask another shard before it decides. |

Those figures are from the model, 150 ms from the cluster, where plain writes take 2.9 s. The model's nodes decide at once, while a real home takes three commits for each such write in a chain.
With a parcel in `key` and the driver as a part, every write crosses the last, and the backlog takes **627 s**.

## Claims and searches

A claim lists only numbers, so it needed no change. Nor did the search after a recovery: a commit leaves a note in its part's shard, as a follow-up does, and a recovered home asks for those notes.
So a backup ends its write as `EXPIRED` if a recovery has lost both the claim and the write's home, and has kept a part.

A copy of a file takes an id that another copy has claimed without asking the rule again. That other copy had seen the earlier writes end.
If a recovery has since undone one of those, the copy can send the two out of order, as it already could within one shard.

## Older libraries

Java, Python and TypeScript of 1.3.0 pass a row's JSON on as it is, so they would have sent the parts. But they would have sent them out of order, and dropped the parts' results.

| Option | Verdict |
|---|---|
| A new version for every file | Rejected. Nobody could go back to 1.3.0, whether they used parts or not. |
| A row that fails the older library's checksum | Rejected. That library says "damaged", and a person would move the file aside. |
| **SQLite's version is 4 from the first write with parts until the file is empty** | Chosen. It changes in the commit that adds the write. 1.3.0 says that the file may be from a later release. |

Go's file has no version. Such a write lies in a field whose name says that it needs 1.4.0, and 1.3.0 quotes that name as it refuses the file.

## Tests

The random test of the machine has three mixes with parts, and checks the order across shards. They passed 20,000 seeds each. `clients/conformance/parts_test.go` has the cases for all four libraries, on nodes in format 9.
In `parts-outbox-killed`, each hand-over applies only if it leaves the driver with exactly nothing. `old-format-refuses-parts` also runs on nodes of 1.3.0, and `TestTheLastReleaseMeetsParts` builds the libraries of 1.3.0.
The search has the story `lost-claim-and-home`, and a test on five real nodes in `client/outbox/lostclaim_test.go`.
