# Nodes keep their times abreast

**The problem.** On [120 machines](runs/fleet-1.2.md), the median write took 19 ms in a first trial, and 29 some minutes later at the same load.
A few nodes answered up to a third of their writes after more than 25 ms, though some of those had processors and disks as good as any.

Our first guesses were a longer route and TCP's window, and the kernel's figures for their links showed neither. Then we asked every node the time from one machine.
The answers were spread over 33 ms, and five of the slow nodes were among the six that were furthest behind. These machines' clocks drift by tens of milliseconds.

Each node told its own wall clock, as far as [the vote](time.md) bore that out. The vote's bounds are as far apart as the round trips that carried its rows, and among 120 nodes a row takes several.
A hub server hears all nodes, and its next id bears the latest time of any. No write is logged before its id's time, which [a backup's cuts](backup.md) rest on.
So **each write waited for as long as its owner was behind the fastest node**. On one machine all nodes share a clock, so no benchmark had shown it.

| Option | Apart in a model | On the fleet | Verdict |
|---|--:|--:|---|
| Leave it to NTP | 24 ms | 33 ms | No. That often leaves clocks some milliseconds apart, and nothing would tell the operator why writes are slow. |
| Log the write ahead of its owner's time | | | No. Any client could then move cluster time. |
| Have the libraries stamp ids some way behind | | | Not built. An id must still follow the last answer, which for a hub server is 4 ms old. |
| Keep up with the latest time that another node has told, within the vote's bounds | | 12 ms | Built, and dropped. A sound node follows a wrong one, and the simulator caught it 27 ms ahead after the wrong clock was mended. |
| Stay within one round trip of the middle partner | 14 ms | 28 ms | Built, and dropped. Each node is drawn to its own clock, and the slack adds up from partner to partner. |
| **Once clocks are seen to differ, aim at the middle of the vote** | 1 ms | 5 ms, on other machines | Kept: `clock/abreast.go`. |

The model is the package's test, with 120 nodes, clocks with a standard deviation of 15 ms, and 1 to 5 ms for each packet.
We also gave 24 real nodes on one crowded machine such clocks, in a trial build. They were 11 to 14 ms apart before, and 1 ms after.

The middle counts half of each round trip. That is only a likely time, so it is averaged over a second, and still kept within the vote's bounds and half a second of the node's own clock.
It is used only while some row proves that two clocks differ by over a millisecond. Where all agree, each node tells its own as before, however slow or lopsided the links. Nothing new is sent.

**Up to nine nodes are left as they were.** Their rows come straight, so their times differ by one round trip at most. Between regions that is more than we would like, if the clocks differ by as much.

**What agreement gains by itself.** A trial build switched the fourth option every 5 s on all nodes, under one load of 250,000 writes a second for 270 s:

| | p50, ms | p90 | p99 | Writes over 50 ms |
|---|--:|--:|--:|--:|
| Each node tells its own clock | 28.7 | 44.3 | 70.8 | 5.1% |
| Nodes keep abreast | 16.5 | 28.9 | 64.4 | 2.0% |

Version 1.0.0's waits also [rose over half an hour](runs/fleet.md#before-10), which we never explained. We have not checked whether this was why.
