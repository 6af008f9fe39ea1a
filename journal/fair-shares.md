# One rule for what tokens share

**The problem.** One token could stop other clients. That was mended way by way, and came back with each new way in: [batch reads](bugs/batch-reads-stop-writes.md), [changes](bugs/one-token-stops-changes.md) and lists. Each had its own count or semaphore, and most never learned who asked.

**The rule.** What a request takes is charged to its token's name. When that runs short, the name that holds least goes first, and the one that holds most gives way. Package `fair` has it.

| What | How |
|---|---|
| The name | The port puts it into each request's context, before any route. Calls and queries take it to other nodes. |
| Work and waiting | One line for each name. The next place goes to the name that has the fewest, so long work earns no more than short. |
| Memory | A name may claim three quarters of an equal part. That ends the largest requests of the name that holds most. |
| What can't be taken back | Each name has a little of its own, beyond the shared bound: [one write's follow-ups](bugs/one-token-stops-follow-ups.md), and [some waiting reads](bugs/one-token-takes-all-waiting-reads.md). |

`TestEveryWayInIsChargedToItsName` takes the routes, methods and frames from the schemas, and fails for one that it has no sample of, or whose work or pages its name does not pay for.

**What lost.** These were reasoned out, and not built.

| Option | Why not |
|---|---|
| A fixed part for each name | A fleet that shares one token would lose the rest. |
| A reserve for names that hold little | Enough names use it up: six did, for [the port's buffers](bugs/unread-answers.md). It remains for open requests, which end within seconds, and as a first resort for follow-ups. |
| Ending requests whenever memory is short | It would end honest uploads on slow links, with nobody waiting for their room. |
| A bound on one request's open pages | A token may have 4,096 requests. |

**Measured.** Three nodes with one processor each, on a crowded machine. One token floods each node over gRPC. These are the medians of 25 calls of another name, from one run each.

| The flood | The other name's | Before | After |
|---|---|--:|--:|
| 16 reads of 256 records, with 5 events of 128 histories | write | 2.6 s | 0.43 s |
| | list | all refused | 2.1 s, 3 refused |
| 8 stale ones, with all their events | write | 5.5 s | 0.42 s |
| | change | 10 s | 0.59 s |
| 500 consumers that wait | change | 0.58 s | 0.31 s |
| 600 lists | list | 29 ms | 27 ms |

**What it leaves.** Nothing bounds a name's processor time as such, so a flood still slows the others, as the table shows. Admission keeps its own lines, as the oldest write must go first. Streams are closed by the port's own rule.
