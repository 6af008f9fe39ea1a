# An independent test of the long log and of changes

It began on commit 3de3eb4e. The first run, and those with finds, were repeated with the fixes below. It had three to five nodes, PostgreSQL 15 and franz-go's fake, all on three cores.

Clients recorded each acknowledged write, with random operations, follow-ups and times to live. Each destination had to have exactly those, in each key's order and with the same results.
Played through, with its expiries, it also had to give the records that the cluster then had. These loads were 1,000 to 3,000 writes a second, not the goal's 100,000.

## What held

| Run | Changes | Result |
|---|--:|---|
| 18 faults: kills of one node and of all, also 1.5 to 3 s into a return, empty disks, pauses, moves and broken database connections. 54 kills of consumers. | 291,595 | Exact in a file, in Kafka and PostgreSQL with two consumers at once, with two parts that became four, and from the records |
| 2,000 shards, with a long absence, a join, a removal, and a consumer paused beside its twin | 420,895 | Exact in PostgreSQL and from the records. gRPC, Java, Python and TypeScript gave the same keys and positions. |
| An upgrade from 1.1.0, followed from the first moment | 17,247 | Exact from the records, also with a prefix. A deadline from before it gave its expiry. |
| A restore, and recoveries of all shards and of 3 in 16 | | `REWOUND` each time. After `--accept-loss` the other 13 went on exactly. |
| 790 MB of writes on disks of 500 MiB, with `--retained-log 10GiB` and a replaced disk | | No error. About a tenth stayed free. |
| One shard that logs twice `copy-rate` | | Its follower never caught up, as the manual says. When a second node died, writes waited 1.1 s. |

No run lost an acknowledged write, or doubled a change.

## What it found

| Find | Fix | Test |
|---|---|---|
| A start from `oldest` began where the owner's log did. With one short log of three, it left out 11,043 of 57,805 changes, and said nothing. | The other replicas are asked too, unless the owner's log is whole or ends by age. With all 2,000 logs cut short, a reading took 1.9 to 2.4 s, against 1.7 to 2.4 for a seventh more from whole ones. | `TestTheOldestChangesAreThoseOfAnyReplica` |
| The manual said to skip positions that one has seen. Records share theirs, so that dropped 26,827 of 26,859. | It now says to go by key and position. | |
| A lost file was not counted as damage, and was filled only for the shards that were read there. Each node lost another file, under TLS, and all was read. One empty disk later, changes were `TRIMMED` for good. | One reader's find has the file filled for all shards. The same run then outlasted all three disks. | `TestOneReaderOfALostVolumeShowsTheGapsOfAllShards` |
| A disk that filled between two checkpoints kept its node failing at each start, and the log gave nothing back. | A start trims the log first. | `TestLongLogGivesWayOnADiskThatIsTooFullToStartOn` |
| After `rm -r long-log/*`, a running node could take no copy of a shard. | It makes the folder again. | `TestALogWhoseFilesWereDeletedTakesCopies` |

Left as they were. The first two [were fixed later](../bugs/oldest-races-the-trimming.md), and the last proved to be [no fault of the check](../bugs/consumer-trails-an-empty-log.md):

- On a cluster older than `keep-log`, 3 of 25 starts from `oldest` got `TRIMMED` within 3 s, as they race the log's end. To start a minute in would need a search by age, and would not help a log that is bounded by bytes.
- A copy's volume counts as old as its newest entry. So `status` showed a log of 90 s as one of 4 s, after a disk was replaced. It can be short by a sixteenth of `keep-log`.
- The simulator owes a consumer from `oldest` nothing from before its start, which is why it missed the first find.
- Seed 3000000000777004522, with `-tags thorough`, fails with "a consumer of changes can't catch up", also before these fixes. Its logs keep 0 bytes, so an owner drops an entry before its followers hear of the commit,
  and the consumer waits a second for those. Each shard does go on, and each loss is told. But the check wants a moment at which no shard waits, and its ten seconds have none.

## Tests that were replaced

- `TestRetainedLogIsBoundedByBytesAndByEntries`: the two new tests are as strict on bytes. The bound on entries was for memory, which old entries no longer take.
- `TestABarrierIsPassedOnlyWithWhatABackupCanRead`: the same story and demand, on the reader that backups now use.
- The simulator's `retainedLog`: the same values, with more faults.
- `checkMayLack`: it replaces nothing. Its bound is the one that expiry was already held to.
- `meetNewerMember` and `TestOperatorChoosesTheOriginalsThatHadNotServed`: as strict. They wait as long, and their planted bugs are caught.
