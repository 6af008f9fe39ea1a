# The first fixes after 1.4.0: independent tests, and what the fixes cost

## Tests of 1.4.0

Three independent tests took about 45 minutes each on d1df6ef1. Each find has a page in [the bugs](../bugs).

| Part | Finds | What else it ran |
|---|---|---|
| The core | `busy-locks-starve-follow-ups`, `busy-locks-hold-a-hub-back`, `expired-attempt-keeps-its-locks` | Seven recorded runs, whose waits were not judged. One put a deadline off by 1.03 s on overloaded cores, and was not repeated. Two million writes under kills, moves and damage had no mismatch. The real window of 15 minutes held. |
| Clients and connectors | `failed-first-page-moves-the-start`, `mixed-writes-swap-in-a-cut`, `look-up-drops-the-parts-results`, `bad-lineage-shuts-a-shard` | Seven runs of three libraries under faults, 2,800 writes sent in nine ways under four tokens, an upgrade with outboxes, and seven disasters with backlogs |
| The operators' tools | `salvage-replaces-newer-data`, `recovery-names-too-late-a-time`, `restore-misses-a-running-successor`, `fast-clocks-prune-the-backup`, `detach-takes-a-real-directory`, `detached-copy-revokes-real-tokens` | About 475 exports of moments under faults, a secured upgrade, and random series of commands |

## Tests of the fixes

Four more tests took 15 to 20 minutes each, on a crowded machine.

| Fixes | Finds | Its verdict on the tests that had been changed |
|---|---|---|
| The store and imports | `upgrade-renames-an-import`, `recovered-gap-stops-an-import`, `mending-sets-old-nodes-aside` | Two tests of interrupted imports had lost coverage, and are mended. The check of the odometer excused every stalled commit, and is narrowed. It still trusts the product's word that a shard is closed. |
| Locks, deadlines and admission | `waiting-write-puts-off-all-deadlines`, `delivered-follow-up-blocks-a-record`, `deferred-follow-ups-have-no-age` | The simulator's consumer of changes skipped too many moves, and is narrowed. The admission's fixes got only a reading and one run. |
| The libraries | `new-id-waits-for-a-dead-shard`, `go-failed-save-loses-its-place`, `nameless-gateways-lose-the-canvass`, `two-dead-shards-close-the-spare-queue`, `slow-shard-keeps-all-ids` | They are as strict. Two tests of recoveries on real nodes no longer depend on the matching of runs, which a table still covers. |
| The keepers | `dead-voter-wears-out-the-keepers` | The stories with the real balancer had lost two assertions, which are back. Only half of the seeds with a minority away still change the keepers without the hold. |

No independent test has tried the fixes for these finds, or those to outboxes, to Kafka and S3, to the command line, or to recoveries, rehearsals and backups that go back. Nobody has reviewed the exemptions in the outbox model's new check of order, or the mask on the planted bug `fork-heeded`.

A recorder of requests needs [a change to its model](recorder-empty-move.patch), since a move from `""` to `""` creates nothing now. Beside nodes of 1.4.0, leave such moves out of its load.

## Leads that nobody has followed

- In a shard's changes, a part can come after its client's later write to another key. Each key's order held.
- By reading, a batch can raise a `strict` write's `after` past a failed predecessor.
- A new owner reads every queued follow-up before it serves a shard that has had locks. That took 0.36 s for 38,000 on a warm disk.
- By reading, statements about a replaced disk are consulted only while some node is absent. A disk that is put back beside a replaced one could then lose a write that the keepers know of.
- A change of owner ends the 4 seconds for which deadlines stand after a restore.
- An empty founder whose flags name only removed nodes waits for `--join`, which can block `shard recover`.
- With two continuous backups and no `--job`, `verify` once covered a moment just beyond `--keep` that would not export.
- When a history's newest events are lost, `order=newest` gives a position past the end.
- The Go library closes a link that it gives up without `SO_LINGER 0`, so old requests may arrive once a cut heals.
- On XFS each write of a copy is a full sync. `sync_file_range` should be called there.

## What the fixes cost

Each line has three runs of d1df6ef1 and of 86c7c85b, in turn, with release builds on a machine of 32 cores.

| Load | 1.4.0 | With the fixes |
|---|---|---|
| `bench/trial 300000 60s`: µs of processor time for a write | 28.5, 31.1, 32.7 | 31.8, 29.7, 32.9 |
| The same: p99 in ms | 13,042, 2,857, 803 | 1,177, 1,292, 769 |
| The same: seconds that the host withheld | 494, 320, 207 | 184, 288, 142 |
| `bench/parts -shape with -clients 3000`: writes a second | 71,312, 72,726, 73,784 | 69,423, 68,751, 70,965 |
| The same: p99 in ms | 76, 75, 72 | 75, 75, 75 |
| An import of a million shuffled rows of CSV, in s | 2.25, 2.26, 2.32 | 2.76, 2.84, 2.69 |
| Their export, in s | 1.42, 1.37, 1.39 | 1.39, 1.38, 1.35 |

The main job had no wrong answer, and its cost for a write is within the old range. Its host was crowded, so its waits say nothing. The other host withheld under 3 s in each run. Writes with a part are about 4.5% slower, and an import takes a fifth longer. The libraries in other languages and the outboxes were not timed.
