# overload-leaves-requests-unanswered

**State.** Open. The part about memory is fixed. A fix of the wait was made, and undone.

**Found by** the sweep of load, before 1.0.0.

**How it showed.** With 900 hub servers at three times the capacity, a request lay unread for 37 s. In five seeds, such as 1510, one waited over 10 s beside a slow processor. In seed 873, waiting work passed its memory.

**Cause.** An overloaded node leaves requests unread in their sockets, where no time-out sees them. The rule that halves a turn for each second of waiting makes that worse: a stream with 20 requests needs 20 laps.

The queue of admission could take all the memory for calls. Those in progress and those that were parked came on top, and so did a quarter more for tokens' names that had little waiting.

**Fix.** The queue gets what the other calls leave of the memory, and at least half. What is kept for small senders is now a part of that.

**What was tried** for the wait. Each second the port noted how much a stream had in the kernel. Once its oldest request might have lain for 5 s, the stream was read out of turn, and all that it had got `UNKNOWN`.
With 15,000 plain streams of 256 writes on three nodes, the longest wait for an answer fell from 61 s to 7 s. But a refusal is only an answer, and the write must come again.
An independent test found four new bugs: [a lasting hang](refusals-keep-a-token-overdue.md), [young requests refused](young-requests-refused-as-overdue.md), [pongs that overtook refusals](pong-overtakes-refusals.md),
and [longer waits with less goodput](refusals-lengthen-the-longest-wait.md). Mending the first three did not help the last, which is worse than this bug, so the refusals were taken out.
The simulator's port showed none of the first three: it knows each request's true arrival, keeps pongs in order, and has no chores.

**Test.** `test/known/overload-leaves-requests-unanswered`, which is expected to fail. For the memory, `TestCallsThatWaitShareTheirMemoryWithAllOthers`.
