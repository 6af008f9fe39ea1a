# Letting every change out exactly once

**The problem.** Billing, notifications and a warehouse need every change. A [feed](feeds.md) has only what writers chose to append to it, and is as fast as one shard.

**The choice.** Consumers read [the long log](long-log.md) through any node. Nodes keep nothing for them: a cursor has an index for each shard, and the destination stores it with the changes.
[`changes/doc.go`](../internal/engine/changes/doc.go) has the rules.

All figures are from three nodes, the load and the consumer together on three cores of a crowded machine. Counts and CPU time are sounder there than waits.

## What an entry lacked

An entry had each write's id, key, results and effect, but not its operations. A follow-up had no results, a write that left no field had no key, and an expiry looked like any erasure.

| How operations are logged | Bytes for a scan | For an add | |
|---|--:|--:|---|
| Packed, as for the fingerprint | about 140 | about 12 | worked out, not built |
| Less what events and results have, as an event of no field | about 22 | about 15 | built first |
| Fields by their place in the head, and the length in the seq's free byte | about 13 | 2 to 3 | kept |

We took the second for small enough. But in the simulator's test of a full link, whose writes are small, it cost 6% of them. The third costs it 4%, and adds 3 bytes there in place of 14.
Under the standard load a write's share of the log grew from 227.5 to 236.3 bytes. The function that makes them is 0.3% to 0.5% of a busy node's profile.
Two alternating pairs of runs could not show the whole cost: 25.9 and 30.7 µs a write without, 30.9 and 30.4 with.

## The cursor

| Option | Why not |
|---|---|
| One time for all shards, as a backup's cut | It is 8 bytes. But idle shards must keep logging the time, and one dead shard stops all. |
| Places kept by the nodes | The destination could not commit them with its changes. |
| One request for each shard | 16,000 polls, and four libraries that each find owners. |

So it lists each shard's index, as a difference from its neighbour's. After a minute of load that was 5.6 KB for 2,000 shards and 38 KB for 16,000. With a billion entries in each it is under 90 KB.
A checksum for each shard would double that. It keeps those of the 32 that it read last, which are the first to go if all disks are put back.
Pages end between entries, so no place needs an offset.

The time survives as `through`, for the lag, and as `until`, for a consumer that wants a sure end. Only the latter makes idle shards log.

## Starting from the records

One snapshot for each shard would have to be pinned between requests, for as long as the slowest consumer takes. So each piece comes from a new snapshot, and the cursor has the last key.
Changes to later keys are dropped, as their records will have them. A record has no events: a snapshot offers only heads.

## Speed

| | Changes a second | Nodes' CPU for each |
|---|--:|--:|
| `waybill changes`, 2,000 shards | 512,000 | 2.1 µs |
| 16,000 shards, each pass asking for all | 210,000 | 7.8 µs |
| 16,000 shards, asking for four times those that last got room, and seeking their starts together | 436,000 | 2.9 µs |
| PostgreSQL 15, by pgx's `CopyFrom` | 90,000 | |
| With rows that we encode | 136,000 | |
| Two consumers of one table | 152,000 | |
| TypeScript, Java and Python, over JSON | 91,000, 71,000, 38,000 | 6 to 10 µs |

The load's events are random bytes, so many of those rows have a NUL, and are stored twice. PostgreSQL itself took 6 µs a row.
Beside 30,000 writes a second, a consumer's lag from the first send was 107 ms at the median and 239 ms at p99. Passes rest for 100 ms.
Beside 10,000 writes a second, a consumer that was far behind read 300,000 and 330,000 a second, and the writes' p99 was 45 and 48 ms. Without it, that was 19 and 89.

A start from the records is slow if the shards are many and nearly empty: 13 s for 16,000, as only 32 are copied at once.

## What the simulator found

- **A rehearsed disk gave its own changes.** We had reasoned that whatever a replica has applied is committed, so any will do. But a disk from a copy of the cluster has applied another history,
  and its node can tell the time before any peer has judged it. Now a replica serves only while it has a leader. The price is that a shard without a majority gives nothing, not even its past.
- **An accepted loss could repeat changes.** The shard started again at the end of whichever replica answered, which might be behind the cursor. The old place is now a floor, and the owner is sought first.
- **A page could have changes from before its own loss**, and a consumer could not tell which. The loss now waits for the next page.

## Destinations

An advisory lock would keep a second consumer out of PostgreSQL, but not through a pooler or a failover. Comparing the cursor in the same transaction needs neither.
A unique index would also do, at a cost for each row, and not once users delete rows.
A NUL in an event would have stopped the copying for good, as no text or `jsonb` takes one. The type `json` does, and then fails the users' queries.

Kafka could keep a cursor as the metadata of a committed offset, but that is 4 KB by default. So it goes to a compacted topic.
Neither Debian nor conda-forge has a broker, so only franz-go's fake has been tried.
