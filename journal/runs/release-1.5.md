# The last check of 1.5.0

All of these ran on one machine beside other work, at a load of 70 to 180. So they judged answers, and waits only beside a control. New clusters were in format 10.

## Independent tests of d637fec9

None found a lost, doubled or reordered write.

| Part | What ran | Finds |
|---|---|---|
| The core | 18 runs of the recorder, of which 13 were clean, one gave a find, two were spoilt by the test's own clocks, and two with real leaps flagged only timings. Three soaks under faults had 18.7 million writes, at up to 225,000 a second. Nine runs checked the order in backups' cuts, with a checker that was never seen to fire. Three filled the queues of follow-ups. | [Trails slow a failover](../bugs/trails-slow-a-sound-failover.md), and [one slow clock reopens old ids](../bugs/one-slow-clock-reopens-old-ids.md). |
| Clients | 187,000 changes through three brokers of Apache Kafka 4.0.2 under faults, built from its source with two small edits. Upgrades under the libraries and outbox files of 1.4.0, with 274,000 writes. Tokens over all protocols, and 3.9 million writes under faults. | [New keys strand a consumer](../bugs/new-keys-strand-a-consumer.md), [a backup ends with its token](../bugs/backup-ends-with-its-first-token.md), and two with Kafka: [1](../bugs/kafka-parts-exit-at-their-first-start.md), [2](../bugs/kafka-rights-of-the-manual-are-too-few.md). |
| Operators | Seven recorded upgrades from 1.3.0 and 1.4.0 with a way back, six finalizings with kills, restores across an upgrade, removals of zones, and floods of the catalog's ports | [Dead joiners take the keepers](../bugs/dead-joiners-take-the-keepers.md), [a refill bars a spare node](../bugs/called-off-refill-bars-a-spare-node.md), [a refused finalize](../bugs/refused-finalize-ends-the-way-back.md), and [a failed export](../bugs/failed-export-sums-to-zero.md). |

## Tests of the fixes

| Fixes | Finds |
|---|---|
| Bad blocks, keepers, the backup's passes, trails, clocks, tokens and exports | The fix for joiners [left a growing cluster without keepers](../bugs/death-in-a-growth-leaves-no-keepers.md), and that for the clock [was incomplete](../bugs/one-slow-clock-reopens-old-ids.md). |
| The outbox's cancel for a farewell | It [can hold up a write to a sound shard](../bugs/cancels-to-dead-shards-hold-a-sound-one.md). |
| The given-up restore | None, without load or faults. That test also read the last changed tests, and found only the keepers' weaker. It names the keepers again, and still does not see them come when joins end. |

## The earlier finds, again

These are the scripts with which independent tests first showed their bugs.

| Scripts | Build | Passed as they are | The others |
|---|---|--:|---|
| 120 from 1.0.0 | d637fec9 | 112 | Three exit 1, as [they did before](release.md): two are known issues, and one demands a deadline that an outage now puts off. One could not damage its file at first, and passed in a second run. Four pass once ported: two to the name `*.table`, one with `node do-without`, and one by waiting for `/readyz`, since `status` now reports a shard that went back. |
| 43 later ones | 042f2736 | 41 | One passes with `--down`. One waits for sidelining, which 1.4.0 lacks too. [Its port](../../test/known/reboot-during-rebuild-stops-shards) is an expected failure. |
| 45 from 1.4.0, and their 43 controls | 042f2736 | 44, and all controls | `go-forgets-an-abandoned-part` needs 2,600 writes to end as unknown, and the library now gives only about 2,200 an id there. It passes with those, which does not cross the old bound. Its test in `client` does. |

## The recorder's whole set

It ran on 1458c3b7, which has the last fix, with the first seed 415000 and nodes of 1.4.0 for the upgrades. **28 of its 30 stories passed.** The three stories of upgrades passed from 1.3.0 too.
We traced the two others to the recorder. We changed no check and ran neither again.

| Story | What it flagged | What the record shows |
|---|---|---|
| `zones` | 41 requests to a sound node had no answer in 6 s. | Two nodes had been dark. They answered HTTP and the stream at once when they were back. Only the recorder's one gRPC connection to each stayed silent, until about 51 and 102 s after the dark began, which is when TCP sends again. It has no keep-alive. |
| `outages` | Shards put their deadlines off by 41 s, where one outage explains 29. | Two outages of 19.9 s followed each other within a second. The check counts only faults that ended in the last 15 s. |

## Speed

Three runs each of `bench/trial 330000 60s`, in turn, with release builds on a machine of 32 cores. No answer was wrong.

| | 1.4.0, in format 9 | feb5c4eb, in format 10 |
|---|---|---|
| Processor time for a write, µs | 31.1, 32.3, 31.9 | 29.4, 30.2, 29.6 |
| p99, ms | 795, 50.5, 49.4 | 45.7, 44.7, 43.4 |
| Seconds that the host withheld | 48, 8, 1 | 37, 6, 1 |

An earlier three of 45 s at 62956285 gave 27.6, 30.1 and 29.2 µs against 28.8, 27.9 and 28.2. Their p99 was 781, 41 and 35 ms against 98, 30 and 254, and the host withheld 34, 8 and 0 s against 46, 0 and 124.

## Leads that nobody has followed

- After finalizing, writes with three hot parts and follow-ups fell by about 40%, and their longest wait rose from 3 to 7 s. That was two noisy runs without a control. Format 10 does make such writes wait for each other's follow-ups.
- With 12 nodes on one machine, the backup lagged by 8 to 9 s after a zone's return.
- One recovery listed 18 lost events where 10 were gone, probably with older gaps.
- A consumer that started beside a rival once exited with Kafka's `INVALID_TXN_STATE`.
- By reading, an outbox takes a `FORBIDDEN` cancel for done. After a token without the right to write has been replaced, a write could leave without its cancel.
- By reading, an import that 1.5.0 began and 1.4.0 repeats counts as another import.
- By reading, `unloggedJumps` might count a jump twice if most nodes pause within 4 s of it.
- If a running client's addresses move at once from one restore to a sibling, its next write has the first one's lineage, and gets `UNKNOWN`. So it does in 1.4.0.
- Java's missing outcome after 1,100 puts and a kill did not recur in 25 tries. The test that saw it had ignored failed puts.
