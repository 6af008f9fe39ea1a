# A failure at peak

[The sweep](../internal/verify/sim/sweep.md) missed limits in runs that had room, and an overload from thousands of hub servers never ended.
We grouped the misses by trigger, read one story from each group, and found seven causes. Most had one shape: **work that only serves other work grew as the cluster fell behind.**
On fresh seeds with room, misses fell from 31 of 388 to 11 of 394. They did not fall to none.

## What each change gained

All figures are simulated. Loads are shares of what the build carries, so a change that raises capacity also raises the load.

| Cause | Rule | Measured on | Before | After |
|---|---|---|--:|--:|
| Notices to 2,700 waiting streams took most of a node. | They come about once a lap, within 1 to 3 s (`turn/forecast.go`). | 2,700 hub servers at 300%: the longest that a request lay | 47 s | under 10 s |
| | | their least goodput | 12% | 51% |
| Clients left a queue after 7 s, shook hands, and went to the back of another. | A hub server stays for 14 s if its other nodes are far behind too (`session/probe.go`). | 5,400 of them: p99 at the run's end | 21 s | 35 ms |
| New clients all measured the other zones at once. Their handshakes made pongs late, so every node seemed far away. | An overloaded node's pong puts that off by 10 to 30 s (`session/homing.go`). | Three `thin` nodes with doubled costs: capacity | 59 | 651 |
| Idle processors send a packet every 3 ms, and the heartbeats in those took about a quarter of a thin link. | A packet that would queue waits for company, up to 25 ms (`liveness/company.go`). | A dead zone and slow links: misses of 44 | 21 | 9 |
| A quick node's small packets swamped a slow one. | The same, for a peer whose rounds take over twice ours. | Two survivors, one at half speed: capacity | 1,807 | 2,116 |
| A throttled node with a tenth more work than its peers passed for a busy one. | A quarter more, and chance, are no excuse unless calls queue (`liveness/pace.go`). | A throttled node at 30%: misses of 35 | 16 | 3 |
| | Nor then, if its rounds take six times as long. | The same at 45%: misses of 13 | 2 | 0 |
| After an outage, rounds took longer than the 150 ms between candidates. One node won no shard. | A candidate's head start is four of its rounds (`shard/preference.go`). | Seed 1359: the last answer, of 10 s | 9.4 s | 8.1 s |
| Shards went back over 10 s, from overloaded nodes to an idle one. | Those go back within a second (`shard/transfer.go`). | The same, before the head start | 9.7 s | 9.4 s |

With the last two, the least goodput after a crash at 90% with 2,000 shards rose from 77% to 80%, over three seeds.

A client within 9 ms of its node also takes its time over the other zones, as it has little to gain. That was not measured alone.
It saves no handshake: it spreads them over a minute, much of which lies beyond the end of a run.

## Wrong guesses

- We had blamed seeds 162 and 196 on how a node is judged. Their clusters had collapsed before the fault, and so had the run that measured their capacity. Two nodes seemed to carry six times what three did, and nobody had noticed.
- We thought that a quarter more load can't double a round until calls queue. With all processors halved it does, and the busiest node gave its shards away in 3 draws of 10.
  Now any more load is an excuse if the peers' rounds take 10 ms too, and none of 30 draws misses. `TestAShareOfTheSweep` itself had passed: only `-draws` showed it.
- We expected that 2,700 hub servers would need a throttle of 1. Alone it left 42 s of the 47, and beside the forecast it gained nothing.
- To hold a packet back looked like a delay in the network, which is always safe. But its heartbeat is written when it leaves. An acknowledgement from before a relapse would have gone under a heartbeat
  from after it, and its replica would have counted again. So a relapse or a new lineage drops what is held (`core/held.go`). We found that by reading.

## Built, and not kept

**With one peer of two dead, a slow node gives its shards to the other** ([the patch](runs/two-survivors.patch)). On 31 seeds of a crash beside a slow processor, the two survivors carried half as much again,
and the longest wait fell from 3.3 s to 2.6 on average. But where the slow node could just keep up, the transfers took it from about 0.4 s to 0.5.
And with that capacity 23 of the runs have room, in place of 5, and all miss the 0.25 s. It would be right if the verdict came sooner, and only for a node that is falling behind.

**Admission that allows work 6 s**, for syncs of 1.5 s. Of 15 failovers, 3 passed 10 s, against 5. The time goes to the election.

## What is left

[The bug's page](bugs/sweep-misses-limits.md) has each cause. The commonest can't be mended by tuning: a node that loses two thirds of its processors is overloaded at once,
the limit is 0.25 s, and a verdict takes 1.5 s so that a collection or a merge moves no shard.
