# sweep-misses-limits

**State.** Open.

**Found by** the sweep of load, before 1.0.0.

**How it showed.** 485 of 2,025 seeds missed some limit on waits or goodput, 50 of them with room. None gave a wrong answer. [The simulator's page](../../internal/verify/sim/sweep.md#what-is-missed) has each kind.

**Cause.** Several. [Seven are fixed](../failure-at-peak.md), and before those [two](slow-node-fills-the-window.md) [others](pings-swamp-a-slow-node.md).
Of fresh seeds with room on `thin` machines, 11 of 394 still miss, where 31 of 388 did. These are their causes, as far as they were read:

| Miss | Cause |
|---|---|
| A crash beside a slow processor (422, 898, 12271) | The cluster has room, but the slow node has none until it has given its shards away. That takes 1.5 s, and the limit is 0.25. Of two survivors it keeps them. |
| A zone dies and the links are slow too (3500, 12425) | A client takes 0.8 s to leave its dead node. The backlog then fills the links, with 0.1 s of queue in each of four hops. |
| A throttled node keeps its shards at 30% (196, 434) | Its rounds take about twice its peers', which is just where a lag begins. |
| A crash with many scanners (1192, 13126) | In 1192 their handshakes alone are 0.25 s of each survivor's processors. The elections are far less. |
| Normal again, by a few milliseconds (764, 13021) | A checkpoint falls into the span that is measured at the end, and never into the calm one. It shares the processors for 60 to 120 ms, and so sets the p99. |

`TestAShareOfTheSweep` can miss by luck. Of 32 draws, seed 19 was once not normal again, and seed 89 once passed its ideal wait, both before and after that queue. A limit that allowed for checkpoints would be less strict, so it stands.
The test replays exactly, so the luck is a commit's and not a run's. In 40 more draws of each of its four overloads, the same two missed, once each: 78 ms of 76, and 3.96 s of 3.81.

Seed 89's miss has nothing to do with checkpoints. The calls for a paused node fill a hub server's window, so only one or two are out on its other links when their nodes send a notice. That cuts both throttles to 2 (`session/throttle.go`).
The paused node is given up 0.1 s later, and its calls take 2.3 s to get through those places.

With [a round's overhead allowed for](../round-overhead.md), none of 280 further draws of those four overloads missed. Neither cause was changed on purpose, so that makes a miss rare and does not rule it out.
Of ten seeds in the script below, 1192, 1420, 1154 and 538 still missed then.

The earlier figures are from when the port refused unread requests, which [has been undone](overload-leaves-requests-unanswered.md).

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
