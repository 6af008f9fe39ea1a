# Room for a hot owner

On 120 machines [the hottest counter's writes waited 85 s](bugs/hot-shard-has-no-machine-with-room.md), and we thought that its machines had no room. **They had room to decide the writes, and spent it on refusing them.**
Admission let in 16 to 50 calls a round while 20,000 waited. The same machines decided 10,000 to 42,000 writes a second whenever the limit happened to be high.
We mended that, and made the Go library send fewer packets to an owner that is behind. No format or protocol changed.

## The rig

    CPUS="0-1 2" CLIENT_US=60 bench/hot-owner bin/waybill

Three nodes share two cores. Firewall rules make each client's packet cost those cores `CLIENT_US`, either way, and each peer's packet 1 ms. 900 hub servers send one counter 5,500 writes a second, beside 2,000 others.
The counter's owner is paused, and later cut off. At 60 µs the first run had the fleet's signature: a limit of 32 a round, 17,000 calls waiting, 6,400 refused and 1,700 decided a second.

## What each change gains

Each row adds one change to the row above. The figures are the hot writes' longest waits in seconds, in three rounds on a quiet machine, with all ten clusters side by side.
A run lasts 58 s, so a wait of over 40 s means that the cluster never caught up.

| Build | 60 µs | 90 µs |
|---|--:|--:|
| 4012cf4a | 52, 15, 44 | 55, 55, 55 |
| Admission takes the host's word for a round's overhead | 11.5, 6.0, 10.4 | 55, 52, 56 |
| A write behind a late one waits for company | 5.7, 9.3, 6.7 | 57, 57, 56 |
| No pings to a busy node that keeps its pace | 4.8, 4.8, **39** | 57, 56, 54 |
| A lane that is refused sends less | 10.2, 6.6, 14.1 | 36, 30, 16 |

The rig measures the cost of its rules anew in each run, so runs differ by more than the last three rows do. Only the first change, and the last at 90 µs, are clear of that. **With all four, two of three runs at 60 µs still passed 10 s**, but each caught up by itself.
At 90 µs, four packets for each write would take more than the two cores have.

Single runs on a crowded machine, where the rules probably cost less than they were meant to, gave these:

| Build | 60 µs | 90 µs | 100 µs |
|---|--:|--:|--:|
| 4012cf4a, with faults of 15 s and not 12 | 13.7 | | |
| The first change | 4.6 | 34 | |
| The first two | | 9.7 | |
| All four | | | 10.0 |

In a unit test with answers a second late, a write takes 1.17 packets before, 0.37 with the second change, and 0.29 with the third. No run had a wrong answer.

## The changes

1. **The overhead.** [The trial](round-overhead.md) compares nine rounds with those before. On a starved machine one round takes ten times as long as the next, so it found little, and then rested for 2 s.
   The host now times a round's lanes. While calls wait for the limit, the rest of the round counts as overhead at once. The trial still finds what hides in the lanes.
2. **Waiting for company.** A hub server sends the counter a write every 180 ms, so no wait of 25 ms finds it company. But a write can't apply before its predecessor.
   If that is late at a node that is short of processors, the write waits as long again, for 0.5 s at most, or until the predecessor's answer. Packets thus get fuller as the owner falls behind. Any other request on the link takes it along.
3. **Pings.** Once all answers took over 200 ms, each brought a ping and a pong. A busy node that goes on answering is now pinged only when a call is twice as late as the last, or after a second of silence.
4. **Refusals.** One hot shard does not make its node send notices, so nothing held its clients back. `OVERLOADED` now halves what that lane may have out, and answers open it again.

## What it costs

A node that was slow and then dies may be noticed up to 0.8 s later. A starved node has longer rounds while it has a backlog, by 100 ms at most.
These are runs of `bench/trial` for 8 s, in turn. A first round is left out, as the host withheld a quarter of the machine; the new build applied more in it.

| Offered | Before | After |
|--:|---|---|
| 360,000 | 27.4 and 26.8 µs a write | 27.1 and 27.0 |
| 560,000 | 546,000 and 514,000 applied a second | 523,000 and 525,000 |

## Not built

- **Relays** took a quarter of the hot owner's packets, at the price of a hop for every hot write. They would not have mended admission, and the second change saves more once the owner is behind.
- **Holding replies** for company would halve the other direction in a deep queue. It would also hold pongs, and the answers that throttled clients need.
- **Refusing to take a hot shard back.** It still moves between replicas that call themselves slow in turn, and each move costs a second or two.
- The other three libraries speak HTTP, and have only the first change.

## The question for the fleet

One machine has neither 119 peers nor hosts that withhold half of a machine. **Do these changes keep the 10 s on 120 machines, under the load and faults of [the last two runs](fleet-after-the-mends.md)?**
The smallest cluster that can say is the same 155 machines.
