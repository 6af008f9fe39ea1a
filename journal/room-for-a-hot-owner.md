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

## The fleet's answer

We ran it once, on commit 747a0b69 with the patch that follows single writes. **No write waited over 4.7 s. The backup's lag passed its 10 s for four seconds, at the zone's cut.**
The load, its seed and its faults were those of the second run, and the nodes' merges again fell into the faults.

| | Must reach | The second run | This run |
|---|--:|--:|--:|
| The longest wait at the pause, and at the waking | 10 s; the aim is 2 | 13.9 and 12.5 s | 1.8 and 0.6 s |
| The same at the zone's cut, and at its return | 10 s; the aim is 2 | 85 and 46 s | 4.7 and 3.1 s |
| The longest wait in the calm part of 605 s | 10 s | 13.0 s | 1.6 s |
| Writes that waited over 10 s | none | 342,253 | none |
| Of [178,733,766 writes](runs/fleet/mended-3/audit.txt): never read back, refused for good, or answered wrongly | none | none | none |
| The backup's lag in the median second, and at worst | 10 s | 4 and 44 s | 2.9 and **12.5 s** |
| The backup's check | ends | sound, 91 GB | sound, 86 GB |
| p50 and p99 in the calm part | p99 40 ms | 36 and 680 ms | 18 and **79 ms** |

| Withheld by the hosts in the calm part | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Storage machines | 1% | 5% | 9% | 61% |
| Load machines | 1% | 3% | 9% | 16% |

**These hosts were kinder, so one run does not prove the changes.** The second run's withheld 11% from the median storage machine. Here they withheld 12, 4 and 8% from the hottest shard's three, where one had lost half.
The nearest comparison is the hot owner in the faults, with 23% withheld, 5% idle and a merge under way. [It decided 8,000 writes a second and refused none](runs/fleet/mended-3/hot-replicas.csv), with a limit of about 500 a round.
In the second run that owner had about 19% withheld and 3% idle, and its limit fell to 16. But no backlog lasted here, so the fleet has not tried the way back from one.

The load machines had four cores as before, and none was under 37% idle. The clocks lay within 61 ms of each other, and the audit allowed each 50 ms either way. A rehearsal ran on one machine.
[The run's folder](runs/fleet/mended-3) has each second and each machine, and [where the time went](runs/fleet/mended-3/phases.md). A typical write spent 21% of its wait computing, 34% in transit, 6% on disk and 30% waiting for rounds, much as before.

### The backup

Its first copy was complete at second 75, where the second run's was at 33. From then on no entry passed for a leap, and the lag in the calm part was 6.6 s at most.
At the zone's cut [one pass took 6.9 s](runs/fleet/mended-3/passes.txt), and still lacked nine shards. The next took 3 s, and each cut took a second more to save. One shard was then given a new image. [A later page](bugs/backup-waits-twice-for-a-silent-node.md) traces those passes, and [the next run](fleet-in-format-10.md) followed its mend.
