# Light load

**The problem.** A nearly idle cluster answered in 6 ms, where a round trip and a sync take 0.6. Rounds were spaced out from a fifth of a core on,
and a poller that was owed a reply slept for a millisecond. Go's timers are up to a millisecond late on an idle machine, so each of those waits was longer than it was meant to be.

**The choice.** A node waits for nothing until its processors are 62% busy, and again once they are under 22%. Meanwhile a reply wakes its poller.
The gap between the two is wide because haste itself uses the processors. A pause that grows smoothly from zero was not built, as Go can't sleep for less than a millisecond.

**A burst used to decide for good.** A node whose load takes 55% in haste and 30% otherwise never came back under 22%. That fits what [an independent test](runs/sidelining.md) saw when 2,000 shards sidelined a voter at once: the median doubled, the CPU halved, and both stayed so. We did not repeat that run.
Now a node under 40% tries haste again after 3 s. If that passes 62% within 10 s, the next try is four times as far off, up to 3 minutes. A try does not raise the batching delay. A busier node makes none.

**The numbers.** Three nodes on 12 cores of a quiet machine, `waybill bench --duration 10s`, three runs each, in turn. Times are in ms.

| Writes a second | Median before | after | p99 before | after | Cores before | after |
|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 6.3 to 6.5 | 1.2 to 1.3 | 11.5 to 12.1 | 2.3 to 2.6 | 0.9 | 1.7 |
| 10,000 | 7.9 to 8.0 | 1.3 to 1.5 | 12.9 to 13.0 | 2.7 to 4.0 | 1.3 | 4.5 |
| 40,000 | 6.8 to 7.0 | 1.8 to 2.2 | 11.7 to 12.1 | 3.6 to 6.5 | 2.5 | 6.7 |
| 200,000 | 8 to 17 | 9 to 12 | 19 to 34 | 19 to 27 | 7.6 | 7.6 |

About 0.35 ms of the gain at the first two rates is the generator's, which now sleeps in the kernel there. The rounds' and the poller's parts were not measured apart.

**Up to 80%, while rounds are brisk.** Between regions at half of the best rate, haste takes 51 to 65% of the cores, and more during a checkpoint. So it kept ending, and medians were 6.5 to 8.2 ms over the routes' need.
We first looked for a step in between. One `bench --regions` at 60,000 writes a second changed its pacing every 2 s, and each setting came round twice. The host withheld about a fifth of the CPU, so trust only the order.

| | Median over the need, ms: an owner at home | abroad | Of 12 cores |
|---|--:|--:|--:|
| **Haste** | 4.9 | 6.1 | 52% |
| The same, and the generator sleeps in the kernel | 5.0 | 6.1 | 53% |
| Only replies wake a busy poller | 6.3 | 7.5 | 47% |
| Prompt pollers, and rounds 250 µs apart by a timerfd | 6.4 | 7.6 | 51% |
| The same by nanosleep | 7.9 | 9.7 | 51% |
| 250 µs, and only replies wake | 8.0 | 9.6 | 51% |
| 500 µs, and only replies wake | 8.3 | 9.7 | 44% |
| Paced | 9.1 | 9.9 | 32% |

Each step gave up much of the time, and saved little of the CPU. So none was built, and haste may go on up to 80% instead.
That holds only while a node runs three rounds a millisecond, which shows that no work queues. One that is at its limit below 80%, as a node that waits for its disk can be, still paces itself.
Machines of one or two cores keep to 62%, as we had no quiet ones to try more on. [The drill](runs/regions.md#three-runs-of-each-target) has the result.

**The price.** A lightly loaded node uses up to three and a half times the CPU. So its use says little about its capacity below about 80%, and CPU a write should be compared only above that.
Other programs' use counts too, so a node gives way to them.
