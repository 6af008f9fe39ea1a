# sweep-misses-limits

**State.** Open.

**Found by** the sweep of load, before 1.0.0.

**How it showed.** 485 of 2,025 seeds missed some limit on waits or goodput, 50 of them with room. None gave a wrong answer. [The simulator's page](../../docs/contributors/sweep.md#what-is-missed) has each kind.

**Cause.** Several. Of the first 714 seeds, 148 still miss, 18 of them with room. It was 149 and 18 before [the port's second queue](overload-leaves-requests-unanswered.md). These are the causes of the misses with room, as far as they were read:

| Miss | Cause |
|---|---|
| A throttled node keeps its shards, and p99 is high beside it (162, 196, 434) | A node is judged by its rounds. Probably admission keeps those short, while the wait in its sockets is no part of its pace. |
| p99 beside a slow node that has given its shards away (723) | It takes seconds to refuse its backlog, and its scanners shake hands elsewhere meanwhile. |
| A zone dies and the links are slow too (49, 168, 1834) | A scanner takes 0.8 s to leave its dead node, and its write then waits up to 1 s at the next. In seed 525 the links that are left stay full, with 0.2 s of queue each way. |
| A crash at 60% with 2,000 shards (1192) | 667 elections compete with the load for the processors. |
| Normal again, by a few milliseconds | The checkpoint of every tenth second falls into the span that is measured at the end, and never into the calm one. It shares the processors for 60 to 120 ms, and so sets the p99. With its work left unpaid, four draws of seed 19 fell from 68 to 77 ms to 36 to 41, as in the calm. |

**Fix.** Two causes were found and fixed: [one node's backlog held up the others](slow-node-fills-the-window.md), and [pings swamped a slow node](pings-swamp-a-slow-node.md).
In those 200 seeds, misses of goodput fell from 29 to 15. Seed 723's p99 fell from 1.8 s to 0.19 s, of 0.16. **The number of misses with room did not fall.** Nothing was tried for the causes in the table.

So `TestAShareOfTheSweep` can miss by luck. Of 32 draws, seed 19 was once not normal again, and seed 89 once passed its ideal wait, both before and after that queue. A limit that allowed for checkpoints would be less strict, so it stands.
The test replays exactly, so the luck is a commit's and not a run's. In 40 more draws of each of its four overloads, the same two missed, once each: 78 ms of 76, and 3.96 s of 3.81.

Seed 89's miss has nothing to do with checkpoints. The calls for a paused node fill a hub server's window, so only one or two are out on its other links when their nodes send a notice. That cuts both throttles to 2 (`session/throttle.go`).
The paused node is given up 0.1 s later, and its calls take 2.3 s to get through those places.

Those figures are from when the port refused unread requests, which [has been undone](overload-leaves-requests-unanswered.md).

These did not help, on 28 runs of single faults or on the 900 hub servers:

| Tried | Result |
|---|---|
| A throttle grows only by answers to what was sent since the last notice | 1% more goodput, but some clients fall behind the others |
| A notice leaves one more than half; or halves the bound, and not what is out | No difference |
| A throttle goes down to 1, or only to 4 | Less goodput; or a request lies unread for 11 s |
| A notice is ignored while another link holds calls and has missed two pings | Seed 89's draw passes, and 23 others wait as before. Not kept: an earlier notice would still cut as deep, and it was not run on the heavy overloads. |
| Scanners are throttled too | In a long overload one waits 32 s, where others wait 20 |

[The journal on load](../load.md#what-is-still-missed) has what was tried before.

**Test.** `test/known/sweep-misses-limits`, which is expected to fail.
