# overload-leaves-requests-unanswered

**State.** Fixed in part. What is left needs clients that keep over about 6 s of work in flight when a node has asked for less.

**Found by** the sweep of load, before 1.0.0.

**How it showed.** With 900 hub servers at three times the capacity, a request lay unread for 37 s, and later for 19 s, though the sockets held only 4 s of work. In seeds such as 1510, 524 and 762, one waited over 10 s beside a slow processor. In seed 873, waiting work passed its memory.

**Cause.** An overloaded node leaves requests unread in their sockets, and gives the streams turns. A turn was halved for each second of waiting, to shorten the lap. But most of a long lap is streams with a few requests each,
which that does not touch. It fell on the few with a backlog, whose last request then needed ten laps or more.
Beside that, each waiting stream got a notice every second, which costs about what a reply does. A slow node with enough streams sent forty notices for each write that it read.

The queue of admission could take all the memory for calls. Those in progress and those that were parked came on top, and so did a quarter more for tokens' names that had little waiting.

**Fix.** Each halving now doubles what a stream is owed in that lap, up to 512 requests. It gets them in a second queue, which has half of the reading and is never the longer one. No turn is under 8 requests.
Nothing changes while a lap takes under 1.25 s, and nothing is refused. Notices come 1, 1, 2 and then 3 s apart.
The queue of admission gets what the other calls leave of the memory, and at least half.

| The longest that a request lay | Before | After |
|---|--:|--:|
| 900 simulated hub servers. Reading in the exact order of arrival gives 5.0 s. | 19.4 s | 4.8 s |
| 2,700 of them | 57 s | 22 s |
| One real node on one processor: 9,000 streams with 32 writes in flight, and 20 with 256 | 12.6 and 15.9 s | 6.0 and 5.6 s |
| The same with 4,000 streams of 256 that ignore notices, which is 7 to 10 s of work | 10.6, 11.2 and 16.2 s | 12.3, 11.1 and 15.6 s |

The real runs were side by side on a crowded host, at equal rates, and before the notices were spaced. With that too, the third row was 12.1 s and 5.4 s. No order of reading can mend the last row.

Notices still took most of a node with 2,700 waiting streams. They now [come about once a lap](../failure-at-peak.md), and those hub servers all have their answers in 10 s.
With 5,400, one request from each is 8 s of work. A request then lies for 12 s, but the cluster catches up, as a hub server no longer leaves one long queue for another.

**Cost.** A client whose stream has waited for over 2 s, or whose node's laps take as long, may notice its node's death up to 2 s later. Systems other than Linux have no second queue.

**What was tried.** Without the bound on the second queue, the last row was a fifth worse. Notices 1, 2 and 3 s apart took the 2,700 hub servers to 10 s,
but only as clients then stayed for 9 s with a node that answers nothing, where 7 s leave another time to answer.

Earlier we tried refusals. Each second the port noted how much a stream had in the kernel. Once its oldest request might have lain for 5 s, the stream was read out of turn, and all that it had got `UNKNOWN`.
With 15,000 plain streams of 256 writes on three nodes, the longest wait for an answer fell from 61 s to 7 s. But a refusal is only an answer, and the write must come again.
An independent test found four new bugs: [a lasting hang](refusals-keep-a-token-overdue.md), [young requests refused](young-requests-refused-as-overdue.md), [pongs that overtook refusals](pong-overtakes-refusals.md),
and [longer waits with less goodput](refusals-lengthen-the-longest-wait.md). Mending the first three did not help the last, which is worse than this bug, so the refusals were taken out.
The simulator's port showed none of the first three: it knows each request's true arrival, keeps pongs in order, and has no chores.

Later we tried to have the Go library keep less out, once a notice shows a lap of 2 s or more. These are single runs of the 5,400:

| Tried | A request lies for | A write waits for |
|---|--:|--:|
| Nothing | 13.2 s | 36 s |
| The throttle may go down to 1 | 10.3 s | 43 s |
| All of the client's throttles go to 2 at once | 12.7 s | 34 s |
| They go to 1 at once | 10.1 s | 42 s |
| The client stays with such a node for 14 s | 13.5 s | 34 s |
| The last two together, also after a late notice | under 10 s | 39 s |

None was kept. The last passes that seed, but one request on each connection is still 8 s of work, so a few more clients would miss again. It also keeps a client for 14 s at a node that alone is slow, which breaks the same promise in a commoner case. Goodput dipped to between 31 and 36% in all.

**Test.** `TestAStreamThatHasWaitedLongIsReadWithinTheLap`, `TestAFloodIsOwedNoMoreThanItsWaitHasEarned` and `TestNoticesGetRarerAsAStreamWaits` in `server`, `TestCallsThatWaitShareTheirMemoryWithAllOthers`,
and the simulator's `TestHardScenariosKeepTheLimitsThatAlwaysHold` and `TestThousandsOfHubServersInAnOverloadAreAllAnswered`. `test/known/overload-leaves-requests-unanswered` has the 5,400 hub servers, and is expected to fail.
