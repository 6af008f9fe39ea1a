# Details of backups and recoveries

These are the finer rules and timings of backups, restores and forced recoveries, as they stood in version 1.3.0. [The manual](../../README.md#read-on) has what a user needs, and is the one that is kept up to date.

## What a cut holds

- **One client.** If a cut has a write, it has every write that was acknowledged to that client before this was sent, on whichever shard.
  That needs a `seq` which is no earlier than the `now` of those answers. The libraries see to that while their program runs.
  No cut is made for some seconds after a clock has leapt, [unless it did so in steps of under a second](../../docs/known-issues.md#lost-data-and-wrong-answers).
- **Two clients.** The same holds if the second takes its `seq` from a `now` that the first passes on. Unless a node's clock has just leapt, it also holds if the second has read the first one's write.
- **Otherwise** two writes to different shards are in the order of their nodes' times. Those usually differ by a millisecond or two, and by half a second at most, unless [a clock is wrong](../../docs/operators/settings.md#clocks).
  A cut that falls between two writes so close together may have the later one alone.

## How a continuous backup checks itself

their log (`keep-log`). A shard whose log they no longer have is copied again, and there is no cut until that is done. Nor is there one while any shard has no owner.

It checks that what its cuts rest on is still there. If anything is missing or damaged, it says so and copies again: one shard if only its copy is at fault, and otherwise all.
An object also counts as damaged if it gives an I/O error (in S3, 500 or `InvalidObjectState`) for five seconds while the destination serves others. After any other failure to read, no cut is called saved until the reading gets further.

| Check | When |
|---|---|
| A cut's own objects, at their full size, and the cut before it are there | before each cut is called saved |
| All that the latest cut needs is there, at its full size | every 10 s, or after twenty times as long as that check took |
| All of that is read back, as for a restore | at each start, which calls no cut saved until that is done; then every minute, or after 200 times as long as that took |

**A cut is called saved if all that it needs is there at its full size, and no reading has found any of it damaged.** So an emptied or swapped destination is noticed at once. Damage to one older object is noticed when the next check gets there, and until then cuts that need it are still called saved.
The destination keeps how far a reading has got and what it has found, so a restart first ends that reading.
During a start's reading, cuts are made and can be restored, but `waybill_backup_age_seconds` grows and its alert may fire. At 1 GB a second that is 17 minutes for each TB. If `backup verify` names a damaged object in `data` that the latest cut needs, move it away: that is noticed much sooner.

This reads every object, checks its SHA-256, and follows each shard's log from each of its images. It needs no cluster, and fails if anything is
damaged, cut short or missing, or if a log is of two histories. If that spoils only earlier times, it says so. It notices a lost last manifest by a receipt, which backups of 1.0.0 lack.
It names each gap: the times between two cuts that don't restore, as a shard had to be copied again. It does not name [those around a leap or the end of an outage](../../docs/repair/restore.md#go-back-to-a-time).
A destination that was put back as a whole is a sound older backup, so look at the times that it prints.

## Images and erased records

It renews a shard's copy, or **image**, after a week (`--images-every`), and saves cuts meanwhile. It does so sooner if the shard's log has outgrown the image, or if all the log since has outgrown all images. It drops
what is not needed to restore the last seven days (`--keep`), and only from its own folder, `CLUSTER/follow`. If the destination is full, start it with a lower `--keep`.

**An erased record's text has left that folder after `--keep` plus `--images-every`**, plus two hours, the time that a copy of all shards takes, and any time without cuts. By default that is about 15 days.
A bucket that keeps old versions of objects keeps the text too.
Later images have the outcomes of its writes without its states. After a restore, a retry within the window still gets all its results. A look-up, a cancel and so an outbox get a result for each operation, but that of a `set` or `move` may be empty: `{}` in JSON, a result with no value in Go, and `None`, `undefined` or `null` in the other libraries. A failed condition keeps its cause, and loses its reason. Writes to a record that lives keep everything, even if an earlier one had its key.

With 1.0.0, at 100,000 writes a second, it raised p99 from 15 ms to between 19 and 41 (`bench/backup ./waybill`).

## Encryption

Every object is then encrypted with [age](https://age-encryption.org), whose `age-keygen` makes such keys too. Only the objects' number, sizes and times show, and the ids of the cluster and the job.
`restore` and `export` take the same flag. **Without the key nothing can be restored**, so keep a copy away from both the cluster and the backups.

A wrong or missing key fails before anything is changed. So does a backup that would mix encrypted and plain ones of a cluster: to turn encryption on, use a new destination.
A backup without a key also fails if all earlier ones are archived, or it may read none. Give `--unencrypted` if they have no key either.

## Workers

If all workers are stopped, the same command goes on from the images that are whole. Once the job has ended, it fails and says so: each backup needs a new name.

`--node-rate` bounds all workers together. A worker with another destination or key is refused.

Workers share first the check of the backup, and then the shards. Each returns when the cluster serves. They need only read the destination.
If cuts are still being added there, give all the same `--at`.

A worker sorts the log since the images in `--scratch`, for a range of shards at a time. For a busy cluster a range is a 32nd of them: allow for three ranges.
For one that logs under 8 MB between two cuts, ranges are wider, up to all of the log.

A worker has up to 16 shards at once. After 8 s of silence they go to others, which begin them again. Nothing that it had finished is lost, and workers may join at any time.
The first node that answers keeps the list of who has what, in memory. If that node dies, workers go on with their shards, and get new ones about ten seconds later.

## Rates

`bench/backup-rates ./waybill` times a backup and a restore with one worker and with four, and checks the restored records. Sizes are before compression, which leaves about 60% of the test's data.
A restore is timed with its check, until all three replicas are whole. These are single runs. In the first three rows, three nodes and all workers shared a quiet machine of 32 cores and one disk:

| | Backup | Restore |
|---|---|---|
| 4.6 GB, with one worker and with four | 590 and 570 MB/s | 220 and 265 MB/s |
| Workers' processor time for a gigabyte | 5 to 7 s | 4 s |
| All nodes' processor time for a gigabyte | 2 s | 27 s |
| 0.34 GB, encrypted, if each worker's link to S3 is held to 8 MB/s: one worker | 27.4 s | 54.7 s |
| The same, four workers | 7.9 s | 15.3 s |

With all files in memory, on a crowded host, a backup ran at 415 and 884 MB/s, and a restore at 420 and 379. So the disk is one limit, but it is not known why more workers don't help a restore there. For 300 MB/s, a worker needs three cores in a backup. In a restore it needs two, and the nodes need nine among them.

## 48 TB in four hours

This is worked out from those figures, and has not been run. Take 36 nodes of 8 cores, and 16 workers with 8 cores and 10 Gbit/s.
With a week's log at 70,000 writes a second, a restore reads 56 TB, which are stored as 34.

| Step | Time | Each worker | Each node |
|---|---|---|---|
| Check | 45 minutes | reads 790 MB/s | |
| Load | 3 hours | sends 320 MB/s, on 2 cores | writes 370 MB/s or more, on 4 cores |

The bucket must give 13 GB/s for the check. The nodes' disks are the next limit, and more workers don't help with that. `copy-rate` does not apply during a restore.
Each worker needs 1 TB for `--scratch`. A shard of 24 GB takes about 20 minutes, which is what a dead worker costs.

A full backup by the same workers takes 3 hours at 300 MB/s each. With `--follow` it takes 19 hours, as `--node-rate` is then 20 MB a second.

## Exports

Here it finds the $40 that went to no driver. After a [forced recovery](../../docs/repair/majority.md), sums agree only up to the losses that it listed, and only in cuts from after its end.

`--prefix` picks follow-ups by the key that they write to. It makes an export no faster, as the whole cut is read.
It takes a few hundred megabytes of memory, and 20 more for each terabyte. `--scratch` names a directory with room for eight shards and [some of the log](../../docs/operators/backup.md#large-clusters). They lie there in the clear, in files without names, which go however the export ends.

## Restores

Runs for the same time [share the work](../../docs/operators/backup.md#large-clusters). If two for different times meet, one fails and says so.
From then on it refuses every restore, and says which cut it has.

An [encrypted](../../docs/operators/backup.md#encrypt-backups) backup needs `--key-file`. A backup records the [format](../../docs/operators/upgrade.md) of its data, and is refused by a cluster that uses an earlier one.
If the place has backups of several clusters, it lists them and asks for `--cluster`. A cluster's folder counts under any name, also through a link. If no manifest of a series there is sound, it counts for the cluster that you name, and stops the restore if it is the latest. The new cluster has an id of its own, so start its backup anew.
The settings of the cut come back, as `waybill config` shows them, and the restore names each that it changes or leaves. It leaves one that the new cluster does not have at its default, or that does not fit its nodes, and never lowers `replicas`.
Keys and the list of nodes are not in a backup. The lists of revoked tokens and certificates are, and a restore first revokes them again, by the latest list at the place, whatever time it goes back to. That includes the lists of clusters that were since restored from this one.
It names each backup there that `--key-file` does not open: if that is a successor's, revoke again what that had revoked.
It says how old that list is. If you keep the old token keys, revoke again what was revoked after that, all tokens if the backup is of 1.0.0, and all certificates if it is below format 7.
The list of tokens is left out if the new cluster has none of the old token keys. If it has the restore's own token, that is revoked last, or by the nodes 30 s after they open.
A name that was revoked up to a date in the future is revoked as of now, and the restore names it.
Each manifest has the whole list, and a restore makes a request for each name, so thousands of names cost room and time.

## The fence of a restore

The old cluster may have decided ids that the cut lacks, so the new one must never apply them. An id that carries a [lineage](../../docs/clients/retries.md) names the old cluster, and needs no clock.
An id without one is refused if its `seq` is below the **fence**, which the restore waits for before it opens: a fifteenth of the old cluster's window and two seconds, or a minute by default.

The fence starts once the new cluster's time has passed the clock of the machine that runs `restore`, and the verb refuses if that is over 5 minutes away.
So it counts on one of the two being no more than a second behind the old cluster's time.
If the backup says that this time was ahead of the old cluster's wall clocks or of its own, the verb waits for that too. If that would take over an hour, it refuses until `--was-ahead` says how far to wait. If no client will write to the restored cluster, `--was-ahead 0s` is safe.
**If the old cluster's clocks were fast, and were mended after the last cut, give `--was-ahead`** with the most that they were off by. The verb asks for that if it can see a need, [which it can't always](../bugs/restore-of-mended-clocks.md). Only ids without a lineage depend on it.

## Retiring

Its nodes send clients away, so they follow their addresses to a restored cluster as they would after a stop. They name no cluster and no time to them, and `waybill refused` fails.
It returns once no node acknowledges anything more, or fails and names the nodes that it can't reach. It needs the catalog.
A node that missed it gets no help from those that know, and soon learns of it. Only nodes that all missed it, and hold most replicas of a shard, could serve again.
The data stays, and a backup that is taken now has every write. `--undo` opens it again, which is safe only if no restored cluster has had clients.

A restore looks for the old cluster at the addresses in the backup, before it begins and again before it opens. Backups of 1.0.0 have none. It sees that a node is retired
even if that has other keys, or only one of the two has TLS, unless it runs 1.1.0. Any other refusal from those addresses but a 404 fails it, as a proxy's 503 does: stop what runs there, or give `--beside-old`, which skips this look and nothing else.

## Forced recoveries

The shard serves again once it has its replicas and has waited for two things. Together they take a little over a minute by default.

| It waits for | How long | Why |
|---|---|---|
| the machines that were given up | 1.1 *cluster leases*. A lease is a fifteenth of the window, and at least 10 s | Any that still run have stopped serving by then, as they no longer hear from half of the nodes. |
| its *fence* | a fifteenth of the window and 6 s, or 18 s with over nine nodes | The lost replicas may have decided any id with a `seq` below it. |

If the catalog has lost its majority too, it is [rebuilt](../../docs/repair/catalog.md) first, also to record nodes at new addresses. If it has no member left and nodes have moved, run `waybill catalog rebuild` yourself, on a node that has kept its address if any has.

A shard with no replica left is not revived: only a restore of the whole cluster brings it back. The verb revives the others, counts the follow-ups that they have lost, or did for such a shard, and then fails.

**If the clocks were fast, and were mended while the survivor was down, give `--was-ahead`** with the most that they were off by. The verb asks for that if it can see a need, [which it can't always](../bugs/recovery-on-mended-clocks.md).
The shard may then stay closed for that long, and this can't be taken back. Only ids without a [lineage](../../docs/clients/retries.md) depend on it.

An id that was made while the shard was closed, and carries the new lineage, gets `NOT_APPLIED` instead.

A backup that follows takes a new copy of the shard. Times before the recovery can still be restored, with the lost writes, up to its last cut before the loss.

A write that the survivor acknowledged as the owner is not in doubt, unless its machine has rebooted since.

A recovery extends the cluster's *lineage*, and lists the processes that answered it. Any other disk takes no part from then on.
Its node halts as soon as it meets one that has the recovery. Wipe it, or run [`waybill catalog decide real`](../../docs/repair/copies.md) to have it keep its data and rejoin. It never takes its name back from another machine.

| Old disks that meet no such node | |
|---|---|
| are fewer than half of the nodes | They serve nothing. |
| have rebooted, or were all stopped or paused for over a lease | They wait for the survivor. Don't tell them to [do without it](../../docs/repair/node.md#shards-wait-for-an-absent-node). |
| are half of the nodes and a majority of the shard, and one has kept running | **[They can still serve](../bugs/old-disks-serve-after-recovery.md)**, and what they acknowledge is lost. So switch them off before you recover, and start them only where they reach the cluster. |

## Finer points of 1.4.0

These hold for version 1.4.0. Each heading names the part of the manual that it adds to.

### Import and export: import a CSV file

A spreadsheet may use commas, semicolons or tabs, and have a title above the header. The text must be UTF-8, or have a
byte order mark, unless you give `--encoding`, such as `windows-1252`.

### Import and export: move records between clusters

You can write the lines of an export yourself. An event then needs only its `event`, and a record needs no `histories`.
A seq must be a time between 2020 and now, in microseconds since 1970.

The first and last lines of a backup's export show that the file is whole, so the import refuses a file that is cut
short or has lost a line. To move only some records, export them with `--prefix`.

### Import and export: what an import promises

An import needs room for about the file's size in `--scratch`, and memory for a few times its longest record.

A [consumer of changes](../../docs/clients/changes.md) gets each imported record as a change of the kind `RECORD`, whose
histories are still empty. Each event follows as a write with one append, under the event's own client and seq.

An import takes all of an idle cluster's processors. While clients write it keeps to about half, but their writes can
still wait several times as long as usual. A node that is overloaded serves its clients first. So run a large import
outside the peak. [The journal](../import.md#speed) has figures, and `bench/import` measures them.

### A lost majority: writes in doubt

Each new owner tells up to three nodes outside its shard where it took over. These witnesses remember that until they
restart. A cluster of three nodes has no witnesses. If a witness knows that writes were overwritten, the recovery prints
`writes in the survivor's log never committed, and are left out`.

### Which clusters a restore replaces

A restored cluster replaces the cluster that was backed up, the clusters from which that one was restored, and any
earlier restore of it that was backed up to the same place.
