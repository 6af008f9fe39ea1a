# Backups, and the ids that they forget

A backup of this store has a second job besides keeping records. A client that was told `NOT_APPLIED` has issued its write again, and a restore that forgets
that refusal lets a late copy apply as well. We back up each shard's snapshot and its committed log, cut all shards at one shard time, and have each restored shard
refuse every id from before the restore that it has no record of. A forced recovery is the same mechanism, with a surviving replica in place of the backup.
With that fence taken out, the simulator finds a lost id that applies again in its third seed. Three nodes back up 10 GB at 320 to 370 MB/s.

Only this design was built. The other options below were turned down by reasoning, and have no figures.

## What to copy

| Option | Why not |
|---|---|
| Each node's files | Three copies of everything, of no one moment, and tied to the nodes' names and disks |
| Records, through reads | No completion records, so a retry would apply again. `export` does this, for analysts |
| Snapshots alone | To lose only seconds, it would copy everything every few seconds |
| **Snapshots and the log** | Both exist, for moves and for lagging followers. The backup understands neither, so follow-ups were saved and restored with no change to it |

**The tool pulls, and nodes keep nothing for it.** We had planned to pin the log for a backup, as for a snapshot. But the log is followed from the moment that an image begins, so the log that
is retained anyway is enough, and a backup that has died holds nobody's disk. After a move the new owner lacks the entries before its snapshot, so the other voters are asked. If none has them, the shard is copied again.

**Entries are read back from the shared log**, and not tapped as they are applied. That costs a write's path nothing, and any replica can answer. The shards' entries lie mixed, so a node
sorts all that are wanted by position and reads 256 KB at a time.

**Objects hold many shards.** One for each shard every two seconds would be a thousand requests a second. So a restore has to sort the log by shard, which it does in a scratch file while it checks it.

## What a cut is

A cut is all entries with a shard time up to *T*, and is complete when every shard's saved log has a later one. Each request for the log makes the owner log the time, so idle shards keep up.
A follow-up's target never logs it at an earlier time than its source did, so such a cut has each one either queued or done.
Nor is a write logged before its seq, which is how a cut keeps [a client's order](bugs/cut-is-of-no-moment.md).

"Now" will not do for *T*. An owner whose clock is ahead may already have acknowledged a write with a later time. So the first cut waits for a **barrier** on each shard:
an entry that was proposed after the request came, and has committed. *T* is at least the latest time among those.

## How a shard comes back

The plain way is to send the data to all three nodes and swap it in at once. That needs a new agreement among them, with its own answers for a node that fails halfway.
In its place, one node founds a new **generation** of the shard as its only voter, and ordinary moves bring in the rest. The generation is the high bits of replica ids and of terms.
So no packet changed: old replicas count as removed, their messages are for ids that nobody has, and routes to the new owner are newer than any before.
A try that may have failed is never repeated. The catalog issues another generation, which overrides it.

The fence is in the log and the summary, and so in every later snapshot and backup. It adds nine bytes or more to each entry until outcomes that old are dropped.

## What could have restored a wrong answer

| Danger | Guard |
|---|---|
| An id that was refused after the cut applies in the new cluster | The fence. It is set last, and allows for the grace of the *old* cluster's window |
| A write slips into the "empty" cluster as the restore begins | It is closed first, and looked at once its owners are idle. If it holds anything it is opened again |
| A second run picks a newer cut, and mixes two | The catalog has the cut. Another one gives every shard a new generation |
| The newest backup is of the empty replacement, or of a test | With several clusters in one place, the operator must name one |
| All disks were put back to yesterday, and the log goes on with other entries at the same indexes | A cursor has the checksum of the entry before it. Without that check, a test restores $40 where the cluster has $80 |
| The series then has two runs for one index | An image names where its own log begins, and each run must fit the shard time that the last one reached ([the bug](bugs/sound-backup-mixes-two-histories.md)) |
| The destination loses what later cuts rest on | Each cut is confirmed, and the rest is read back now and then ([the bug](bugs/follow-says-saved-onto-nothing.md)) |
| A run is interrupted, and the cluster opens with a cut that was not meant | The wait for the fence comes before the opening |
| Another cluster has taken over the addresses | Every request names the cluster |
| The old cluster still serves | A restore [looks for it](bugs/old-cluster-serves-after-restore.md), and an operator can retire it |
| A cut spans a recovery | Entries are kept by generation, and a new one starts at the present time |
| A later write of the same client makes a lost id look superseded, so `NOT_APPLIED` | Our first design had this. But its follow-ups may have applied, so `LOST` comes first in the table |
| A recovered shard acknowledges from its one disk | It serves only when its majority is as large as a whole shard's |
| The survivor is chosen while logs still change | It is chosen again once every node knows of the new generation |

A recovery keeps the survivor's whole log, though its end may never have committed. Dropping that end would lose acknowledged writes that it *has*. Keeping it can apply a write that
the lost replicas refused later. [No choice is free of both](bugs/recovery-applies-a-refused-write.md), so the verb lists those writes, and a flag drops them.

A recovery also needs an answer from every node, where the nodes of the shard would usually do. The shard may have moved on, and only its new nodes would know.

## How it is tested

`test/backup_test.go` and its neighbours kill and freeze real nodes, and the verbs themselves, under the standard load. They then retry every write of the old cluster against the new one, and
compare its records with the sum of those that it says it has. One test follows a cluster through kills, moves, a disk that is put back and a forced recovery, restores four times of it, and kills each restore and all its nodes part way. The simulator plays the engine's part, with the same ids going to both clusters. It catches twelve planted bugs, each within 300 seeds:

    go test ./internal/verify/sim -run TestDisasterSeeds -seeds 12000     # 4,000 seeds
    go test ./internal/verify/sim -run 'TestPlantedBugs/(restore-|fence-|lost-id|recovery-)' -planted

Its disasters come with crashes, pauses, cuts and moves, but with no stepped clocks or further harm to disks, and on the model of the store. [Other seeds](follow-ups.md#forced-recovery) add follow-ups and feeds.

While the simulator waits for a recovery's step, lost packets and late work go on for 15 s, and progress is owed only from then. Does that hide a recovery that never ends? We let them go on
for 600 s instead (`troubled` in `disaster.go`). All of 4,000 seeds passed. A hundred waits took over 30 s, and the longest 248 s, with a quarter of all packets and half of all snapshots lost.

One seed in 20,000 with follow-ups did find a shard that was lost and not judged so. The tool took the members from the survivor with the longest log. Another survivor, with a log as
long, had applied one more change of members, and by that change there was no majority. It now takes them from the one that has applied most.

## Figures

The standard load at 100,000 writes a second, on 12 cores of an idle machine, in three alternating runs of 25 s (`DURING=25 bench/backup ./waybill`). The backup went to a directory, and its first copy, of 0.2 GB, fell into the measured time.

| | p99, ms | CPU a write, µs | Longest between cuts | Lost when all nodes were killed |
|---|---|---|---|---|
| without | 14.8, 15.3, 16.2 | 76 to 80 | | |
| with `--follow` | 19.1, 22.3, 41.0 | 71 to 83 | 2.0 s | 0.3 to 0.7 s |

10 GB in 2,000 shards, with events of 2,500 bytes that do not compress, on three 8-core virtual machines and a fourth for the tool and its directory. `bench/backup-rates ./waybill` takes the same steps on one machine.

| | Seconds | MB/s |
|---|---|---|
| backup | 27, 31, 32 | 320 to 370 |
| verify, from the page cache | 2.2 | 4,600 |
| restore, until all three replicas have it | 54, 74 | 137 to 186 |

The exports before and after each restore were the same. So were those around a forced recovery of all 2,000 shards from one node, which took 214 s.
Its first run panicked in the tool, after it had issued the generation: a node that lagged behind the map made a retry use an emptied list. On one machine the map had always arrived in time.

**We had guessed that the nodes' budget for background work would be enough** to keep a backup out of the clients' way. It counts processors, and a copy hardly uses them.
On those machines, at 20,000 writes a second, a copy at full speed took p99 from 89, 25 and 20 ms to 167, 148 and 98. The load shared the tool's machine and its link, so some of that is not the nodes'.
Hence `--node-rate`, which `--follow` has by default. With it p99 was 27, 35 and 27 ms, against 27, 34 and 24 without a backup, and the copy ran at 37 to 59 MB/s.

## What is left

[A later page](backup-workers.md) shares the work among processes.

- A restore reads the images twice, so that a damaged one changes nothing.
- An idle cluster that is followed still logs the time on every shard, every two seconds.
