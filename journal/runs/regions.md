# Regions: an independent test

Of commit 7eee0c38, and then with the fix below. Three nodes in three network namespaces had round trips of 12, 20 and 25 ms, cubic and packets of 1,500 bytes. The load came from 40 hub servers.
Up to three such clusters shared three cores of a crowded machine, so trust only large differences. Each figure is of one run. No run gave a wrong answer.

| Tried | Seen |
|---|---|
| Routes grow to 30, 40 and 50 ms, and lose 0.5% | p99 6.8 s. [Fixed](../bugs/grown-route-is-not-braided.md). |
| A loss of 1% at 6,000 writes a second; one of a link's connections is reset, and later one silenced | No write waited 0.4 s, and no shard changed its owner |
| Then a node is paused for 8 s, and another killed | The longest wait was 1.2 s. After 50 s at rest each node had 12 to 14 sockets, as at the start. Memory was still at 410 to 540 MB, up from 250 before the pause; we did not find out why. |
| A loss of 5% at 4,000 writes a second | p99 0.3 to 0.4 s, in three runs |
| A loss of 8% | Half of the load was carried, the longest wait was 27 s, and shards changed owners. [Fixed](../bugs/heavy-loss-is-not-braided.md). |
| `drill --regions 12ms,20ms,25ms --loss 0.01 --secure --nodes 6 --rate 3000`, with nine faults of five kinds | The audit was clean, and the longest wait 1.65 s. The drill judged no waits, as its calm spell showed no room. |
| One region's routes grow by 100 ms, then by 400 ms, and heal | It kept its shards. Then it gave them away, and `status` said why. Then it took them back. |
| A zone of two nodes is dark, and one returns with a disk of 420 MB | It got no more at first. After `--replace-after` it got 23 of the zone's 24 replicas, and the disk was 91% full: the limit of 85% leaves out the log. |
| Names in a hosts file are wrong, and then missing | Writes went on, though `status` called the nodes down. With all names so, a cut of 2 s stopped writes until 2 s after the names were mended: the wrong answer was the latest. |
| Nine bad sets of the rig's flags | Each was refused at once |

## Routes that are too thin

The delay line was given a rate, and a queue that drops what does not fit. These are the writes applied a second, under more load than fits. See [the open bug](../bugs/thin-route-is-braided.md).

| Rate, queue, loss | One connection | Braided | Braided, with the fix |
|---|---|---|---|
| 5 Mbit/s, 30 ms, none | 4,624 | 3,339 | 3,260, with no test for a queue at all |
| 10 Mbit/s, 30 ms, 0.1% | 7,461 | 7,074 | 5,721 |
| 10 Mbit/s, 150 ms, 0.1% | 9,695 | 9,471 | 8,883 |

So the fix may cost an overloaded route some more.

## Verdicts on tests

- `TestOutsidersImportNoServerCode` had come to allow `byname`, through which server code could have come in. It now holds `byname` to the same rule, and is as strict as it was.
- `TestANearLinkIsNeverBraided` failed 2 runs of 118 on crowded cores. In the one that we traced, the link was given up as silent, and so dropped packets, which the test does not allow. It is unchanged.

## Three runs of each target

These came later, and are by the author of [the change to pacing](../light-load.md), so they are not independent. No audit found a wrong answer.

On 4d90e2a6, and a machine of 32 cores that ran nothing else:

    waybill drill --regions 12ms,20ms,25ms --scenario regions --faults regions-calm,regions-lossy,region-outage \
      --rate 60000 --shards 2000 --node-cpus 0-11 --load-cpus 12-31

That is half of [the best rate](quiet-machine.md#three-regions), which was not measured again. To save time, the build read parcels back for only a second at the end. The whole trace was audited.

| | Run 1 | Run 2 | Run 3 | Target |
|---|--:|--:|--:|--:|
| CPU that the host withheld, s | 354 | 22 | 3 | |
| The median over each route's need, ms | **7.7 to 9.8** | 2.7 to 3.2 | 2.6 to 3.1 | 5 |
| p99 from the far region, ms | **63.7** | 43.0 | 43.0 | 50 |
| The same at a loss of 0.1% | 65.7 | 62.1 | 62.3 | 150 |
| The median stale read, ms | 1.6 | 0.9 | 0.9 | 5 |
| A region is cut off: the longest wait, s | 1.09 | 1.06 | 1.07 | 2 |
| p99 after that, ms | 50 | 50 | 50 | 100 |
| It returns: the longest wait, s | **1.83** | **0.77** | **1.09** | 0.5 |
| p99 meanwhile, ms | 110 | 77 | 77 | |

On that machine one data centre then carried 300,000 writes a second for 15 s, with a p99 of 32 ms, at 30.2 µs a write.

Two earlier runs at that rate had a first form of the change, and a host that withheld over 200 s in each. With `region-outage` alone, the waits were 1.09 s and 55 ms, and **0.14 s** after the return.
With `region-blackout` alone, which was not audited, the returning region's scanners were still **15 s** behind when they began to count. They took 22 s to catch up.

The rest ran on 0d666e81, at only 6,000 writes a second, on four cores of a crowded machine:

| | Seed 1 | Seed 2 | Seed 3 | Target |
|---|--:|--:|--:|--:|
| A region loses power: the longest wait, s | 1.16 | 1.09 | 1.04 | 2 |
| p99 after that, ms | 60 | 55 | 55 | 100 |
| It returns: the longest wait, s | 0.39 | 0.22 | 0.33 | 0.5 |
| Replicas go from 3 to 5 and back, with four kills: the audit | clean | clean | clean | clean |
| Up and down took, s | 103, 65 | 160, 64 | 123, 55 | |
| The longest wait, s | 0.86, not judged | 3.29 | 8.33 | |

Up to five other clusters shared those cores during the last two changes of replicas.
