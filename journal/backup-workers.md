# Backups of 48 TB

All of a backup passed through one process, at 66 to 105 MB/s in an independent test: six days for 48 TB, where a restore may take four hours.
A `--follow` that had missed 0.2 GB copied all 1.6 GB again, and took a full copy each day besides.
Now any number of workers share the shards. Four are 3.5 times as fast as one in a backup, where links are the limit. [The manual](details/backups.md#rates) has the figures.
Nothing larger than 1.4 GB was run, so all that concerns terabytes below is arithmetic.

## Who does what

| Option | Why not |
|---|---|
| Fixed parts, as `--part 2/4` | A dead worker's whole part waits for someone to notice. The slowest machine sets the time |
| Claims as objects in the bucket | Needs conditional writes, which not every server has. A restore would need the right to write there |
| Claims in the catalog | Each renewal of a lease is an edit that all nodes receive |
| Nodes write to the bucket themselves | Every node would need its credentials and the key, and would compress on the clients' processors |
| **A desk in one node's memory** | Chosen. It may be lost or wrong, so it must never matter to the data |

Each request tells the desk all that its worker holds and knows to be done. So a new desk is whole after one round, and waits a lease before it gives anything out.
Why a wrong desk costs only work:

- **Two workers load one shard.** Each first gets a generation of its own from the catalog, and the later overrides the earlier.
- **Two workers make cuts**, as when a frozen one wakes. Each manifest names its parent, so they make two lines, and each is sound.
- **A worker offers an image that is of no use.** The one that makes the cuts asks a node for the log after the image's last entry, by its checksum. An image of a history that was undone fails that.

That last step needs [the long log](long-log.md), as nobody follows a shard's log while another worker copies it. If the log was gone, the leader takes that image itself, and follows as it used to.
Offers lie in the destination, so a first copy that takes a day also outlasts the death of every worker.

A single backup needs `--job` to be shared. Without a name, a worker that starts just after the others have ended would begin a second backup, and one that joins late would break the promise about writes before its start.

## What we guessed wrong

| Guess | What happened | Now |
|---|---|---|
| Eight places at each node, first come, are fair enough | A worker asks for a place as it gives one up, so the first kept 16 of 24. Four workers took 14.1 s where one took 27.2 | Each has an even share of each node: 7.9 s |
| A generation for each few shards is cheap | For 2,000 shards of 0.1 MB, the edits of the catalog took longer than the data: 23.5 s with one worker, and 41.3 with four | Small shards go in bundles: 15.2 and 16.8 s. One process of 1.1.0's design took 25.4 s, on the older store |
| A worker that ends takes its checks with it | A late request kept a failed restore at the desk. The next run skipped what that had checked, and closed a cluster for a damaged backup. A test failed once | A newcomer hears nothing until a worker of the job shows that it is alive |
| Every image may as well begin with an entry of the time | A single backup of an idle cluster then no longer held the times just before it, and a test failed | Only images that are offered do |

## The log

A week of the target's log is some 8 TB, in objects that each hold all shards. If each worker read all that, more workers would gain nothing.
Objects for each shard would be a thousand requests a second, and to sort the log again each hour would store it twice.
So an object has 32 sections and a table of their hashes, and a worker reads ranges. A range costs two requests, so a log of small objects is read in fewer and wider ones.

A week also has 300,000 manifests, which every worker would read one after another. Every 512th now repeats what those before it add.

Images are renewed shard by shard. We first meant to go only by a shard's own log. But one idle shard's old image would then make a restore read a week of everyone's log, however small the data. So all the log since an image counts too.
A damaged image now costs only its shard. After a restart the whole backup is read back before a cut is called saved, which for 48 TB is half a day with an alarm that backups have stopped. That wait now ends after a minute of reading with no error, once all objects are found [at their full size](bugs/saved-onto-what-is-cut-short.md), and the reading goes on.

## Compression

It is two thirds of a worker's processor time in a backup. These are seconds for a gigabyte, and the share of the size that is left, in parts of 8 MB on a crowded machine:

| | Images of the aged load | Made-up scans in JSON |
|---|---|---|
| **zstd, fastest** | 3.8 s, 0.61 | 4.2 s, 0.20 |
| zstd without entropy coding | 2.3 s, 0.68 | 4.2 s, 0.25 |
| S2 | 0.8 s, 0.72 | 1.6 s, 0.34 |
| MinLZ, fastest | 1.0 s, 0.71 | 1.8 s, 0.31 |

We kept zstd. The others would store 11 to 70% more for two weeks, and send as much more over the links that bound a restore, to save a core or two for some hours.
A restore's check no longer decompresses images, which was over half of its time: their hashes are of the stored bytes.

## Encryption

Each part, section and manifest is one age file. A key for the series, wrapped once, would save 200 bytes and a key exchange on each, but would need cryptography of our own.
Hashes are of the encrypted bytes, so damage is never taken for a wrong key. `--follow` reads back what it has saved, so it needs the secret key, and a public one is not offered.
With a key, nothing in the clear is accepted: whoever can write to the bucket could have put it there.

## An export of a cut

Only a store can read an image. So the export gives each shard to a scratch store, just as a restore gives it to a node's, and scans that. 1.7 million records in 1.4 GB took 21 s of processor time and 240 MB of memory.
A source's queue still holds follow-ups that are done, as it learns of that later. So what is on its way is told by the target's mark, and the two sides meet in a scratch file.

## What is left

- One worker saves the whole log. It took 7.3 s to catch up 553 MB, on three cores that it shared with the node and with its own reading back.
- `verify` and `export --from` are one process each.
- A manifest names each part of its images, which for 48 TB is 340 MB in the first one, and in every worker's memory.
- A shard that a dead worker had begun is begun again: up to 24 GB, sixteen times.
