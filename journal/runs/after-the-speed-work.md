# Independent tests after the speed work

Three independent tests ran for an hour each on 4012cf4a, and three more tried the fixes for half an hour. They shared one machine with other work, at a load of 50 to 420, so **they judged answers and hardly any waits**.
Most runs used the draft of format 10.

## Tests of 4012cf4a

| Part | What ran | Finds |
|---|---|---|
| The core | 25 runs of [the recorder](../../test/recorder), and 30 million writes of a faster load that was read back through every node. They had up to 2,000 shards, five upgrades from 1.4.0, and 28 minutes with the real window. The nodes were overloaded at 20,000 to 65,000 writes a second. | None |
| Clients | 1.5 million writes through four libraries, with full windows, backlogs of 98,000, disasters and consumers | [A restore used up the farewells](../bugs/restore-uses-up-the-farewells.md), [a long backlog cut one](../bugs/long-backlog-cuts-a-farewell.md), and [a second outbox moved the first](../bugs/second-outbox-moves-the-first.md). |
| Operators | Backups to S3, restores, imports, recoveries, salvage and upgrades, under hot parts and faults | Five let an old cluster or a rehearsal serve beside a restore: [1](../bugs/restore-leaves-no-word.md), [2](../bugs/restore-opens-though-it-sees-the-old-cluster.md), [3](../bugs/restore-misses-a-running-predecessor.md), [4](../bugs/second-run-ignores-rehearsal.md), [5](../bugs/old-cluster-without-a-catalog-is-not-retired.md). [A repeated import revived records](../bugs/pipe-from-a-running-backup-revives-records.md), and [a backup had an erased event](../bugs/backup-has-an-erased-follow-up.md). |

No real Kafka broker could be had.

## Tests of the fixes

| Part | Finds |
|---|---|
| Damaged copies and recoveries | A harmed copy was [swept again and again](../bugs/harmed-copy-is-swept-again-and-again.md) in an upgrade. A recovery passed over [a copy with a bad block](../bugs/recovery-skips-a-copy-with-a-bad-block.md), and over [a gone node](../bugs/recovery-skips-a-gone-node.md). Events that came by a snapshot [were not taken for holes](../bugs/copied-events-are-not-holes.md). |
| Identities, the catalog and restores | A damaged last cut [stopped a restore](../bugs/damaged-last-cut-stops-a-restore.md), a migrated volume [stopped a restart](../bugs/migrated-volume-stops-a-restart.md), and a closed cluster [served again after restarts](../bugs/closed-old-cluster-serves-after-restarts.md). |
| Libraries | [An outbox went back to a restore that was given up](../bugs/outbox-goes-back-to-a-given-up-restore.md), and a Go client [crawled after an overload](../bugs/client-crawls-after-an-overload.md). |

They also read the tests that had changed, and found six weaker. The check of progress and a test of restores were made as strict again, two tests were replaced by ones on real nodes, and a script of an open bug was put back. Raised bounds of the outbox's model were undone, together with the fix that had needed them.
The simulator's check of the odometer is stricter than it was at 4012cf4a. Unlike that of 1.4.0, it excuses the pauses that the manual names.

## What the fixes cost

Each line has three runs of d1df6ef1 and of 2640ec35, in turn, with release builds on a machine of 32 cores. The host withheld 71 and 21 s in the first pair, and under 4 s in the other runs. No answer was wrong.

| Load | 1.4.0 | With the fixes |
|---|---|---|
| `bench/trial 330000 45s`: µs of processor time for a write | 30.0, 29.7, 29.4 | 28.8, 28.0, 28.5 |
| The same: p99 in ms | 898, 36.5, 36.1 | 37.1, 30.3, 33.5 |
| `bench/parts -shape with -clients 3000`: writes a second | 73,348, 73,911, 74,578 | 75,982, 77,899, 73,408 |
| `bench/ways -only '^go/flood/0s/100$'`: writes a second | 141,560, 136,606, 141,579 | 140,222, 136,812, 140,833 |

So [the slower flood of one Go client](speed-after-1.4.0.md#what-it-costs-elsewhere) did not show again. These runs are in format 9, and use the default gathering delay.

## Leads that nobody has followed

- One of 1,000 shards put its deadlines off by 4.55 s. A node was killed a second after another had restarted, while shards moved.
- In an overload, one waiting read gave an empty page 0.9 s after its record had expired.
- In an overload, Go clients with deep pipelines waited over 10 s when only 0.2% of their writes had parts.
- Once, Java's driver gave no outcome for a write after 1,100 concurrent puts and a kill.
- One run of the recorder across an upgrade reported missing changes that were not traced. It lacked the recorder's later allowance for the empty move of 1.4.0.
- By reading, an export that fails within its first 4 KiB prints nothing, so the manual's check of the sums prints 0.
- By reading, an AWS profile with `credential_process`, or a misspelt one, falls through to the machine's role.
- By reading, a volume that was migrated under a running node is suspect at its first reboot. Snapshots of LVM and NVMe namespaces have ids that no node reads.
- By reading, a node that once saw a member upgraded misses that member's return to 1.4.0.
