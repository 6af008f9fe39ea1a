# overload-leaves-requests-unanswered

**State.** Fixed.

**Found by** the sweep of load, before 1.0.0.

**How it showed.** With 900 hub servers at three times the capacity, a request lay unread for 37 s. In five seeds, such as 1510, one waited over 10 s beside a slow processor. In seed 873, waiting work passed its memory.

**Cause.** An overloaded node leaves requests unread in their sockets, where no time-out saw them. The rule that halved a turn for each second of waiting made that worse: a stream with 20 requests needed 20 laps.
The Go library's window regrew with time, whatever the node answered, so it was no bound either.

The queue of admission could take all the memory for calls. Those in progress and those that were parked came on top, and so did a quarter more for tokens' names that had little waiting.

**Fix.** Each second the port notes how much a stream has in the kernel. Once its oldest request may have lain for 5 s, the stream is read out of turn, and all that it has gets `UNKNOWN` (`server/overdue.go`).
That holds for any client. Turns no longer shrink, as a client now hears an answer before it would leave. The Go library's [throttle](slow-node-fills-the-window.md) seldom lets it come to that.

The queue gets what the other calls leave of the memory, and at least half. What is kept for small senders is now a part of that.

Three nodes ran with one processor each, on a crowded host. Plain streams each kept so many writes open, and sent another for each answer:

| Streams, and writes open on each | The longest wait before | After | Applied a second before | After |
|---|--:|--:|--:|--:|
| 4,500 × 1,000 | 21 s | 7.3 s | 216,000 to 279,000 | 180,000 to 254,000 |
| 15,000 × 256 | 61 s | 7.1 s | 164,000 to 245,000 | 216,000 to 253,000 |

The real port found two mistakes that the simulator's model of it could not. A refusal by the ordinary way cost half as much as serving, so they are now made in bulk, at 0.1 µs each.
And a few streams in a thousand waited twice, as the watcher saw them between a turn and the next pass, and took them for idle.

**Cost.** A refused request must be sent again. The time runs from when a request reaches the node's kernel, which holds about 128 KiB a stream, and not while it is in the client's.
On other systems than Linux the port can't tell what the kernel holds, and may take twice as long.

**Test.** `server/overdue_test.go`, `TestCallsThatWaitShareTheirMemoryWithAllOthers`.
