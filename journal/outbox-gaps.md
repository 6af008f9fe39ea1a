# Three gaps in an outbox's batches

[Batches](outbox-claims.md) left the outboxes less safe than 1.1.0 in two ways, and independent tests found a third gap. Each time the client had tried to make a race rare, where the cluster could rule it out.

## A lost id may have left no trace

In a forced recovery under load, 16 to 32 of about 850 queued writes [ended as `LOST`](bugs/recovery-drops-outbox-write.md), though most were put after the shard had died.

| Option | What decided it |
|---|---|
| Ask the owner before each id, as 1.1.0 did | A scanner's put would need a look-up for each shard, or a claim that is kept for ever. Not built. |
| Tell of dead shards sooner, in every answer | It narrows the gap to seconds, in which a hub server puts a whole batch. Not built. |
| Give a new id to any `LOST` write without follow-ups | It is right, but ordinary scans have follow-ups, and four libraries would need the rule. Not built. |
| **The owner finds out whether the write has left a trace** | Chosen. A write costs nothing more, and the libraries only set a flag. |

A write's effect and its record share an entry, so with no record the shard's data lacks the write. Only a follow-up can have outlived it, and a follow-up's number is no lower than its write's `seq`.
A recovered shard already learns from each target's mark what that has done for lost writes. It now keeps the highest such number. Once all targets have answered, any id above it has left nothing anywhere,
which is just what a restore says of the ids that it drops.

The price: such a look-up waits while any shard is dead, and a reader of the lost history may see the event again under a new id. Its cursor is told `REWOUND`.
We also put up with a write applying again if the cluster is later restored to a cut that has it. That was less safe than 1.1.0, and [is mended](bugs/restore-doubles-a-renewed-write.md).
Plain look-ups still get `LOST`, since a client that had its write acknowledged must not hear that it never arrived.

## A chain must break whole

`after` means "wait until that one is decided, or can't be". So a cancel, an expiry or a fence in the middle of a batch [let the later writes pass](bugs/later-write-passes-a-queued-one.md).

| Option | What decided it |
|---|---|
| Change `after` for all | Clients rely on a cancel to release the write behind it. |
| A strict write waits for ever | The outbox could not give it a new id until its window had closed, 16 minutes later. |
| **A strict write is refused, with a record** | Chosen. The refusal runs down the chain in the same entry, and all get new ids at once. |

The owner finds the predecessor's record in its ring of recent ones. Only after a failover, or for an answer of over 255 bytes, does it ask the store.

## To give up is a decision too

One copy of a file [ended a write as `EXPIRED`, and another then sent it](bugs/copy-sends-an-expired-write.md). Now both steps go through the stream's record, and only one wins. Such a claim has `expired` for its lineage.
At first a write that was given up on a search's word made no claim, as the sign may be of the original file at work. Two of 180,000 random runs then reordered writes, so the rule has no exception.
As one copy now decides for all, it must not give up lightly: while the lineage is unchanged no claim can be lost, so a superseded id is simply void.

## What stays

Each of these has two histories that look the same to the file and to all that the cluster still holds. One needs the write sent, and the other must not have it.
An event bears its write's id, so the first three hold only where no event is left. The log bears it too, also for a follow-up, so they hold only once that is trimmed. Their pages say what was tried.
Where a recovery has lost a claim, the outbox now says that nobody knows, as far as a write's age shows it to be in doubt. A revoked name's last ids are now remembered.

| Bug | It must be sent | It must not |
|---|---|---|
| [old-outbox-backup](bugs/old-outbox-backup.md) | The device was offline since the backup. | 1.1.0 sent the write, and its outcome is forgotten. |
| [lost-claim-doubles-a-follow-up](bugs/lost-claim-doubles-a-follow-up.md) | The recovery lost another device's equal write. | It lost this write and its claim, after the follow-up was done, and the note of that is forgotten. |
| [revoked-token-expires-queued-write](bugs/revoked-token-expires-queued-write.md) | The only copy was refused. | A gateway's other copy applied before the revocation, and its outcome is forgotten. |
| [restored-old-outbox-misses-a-second-id](bugs/restored-old-outbox-misses-a-second-id.md) | The device was offline since the backup, and another client of that name made an equal write. | 1.0.0 sent it again under another id. |
| [A backlog whose claims' shard is dead](bugs/many-dead-shards-stop-sqlite-outbox.md) | Nothing was ever claimed. | The original of this file claimed and sent it, longer ago than outcomes are kept. Only the dead shard knows. |

A lasting record for each stream in each shard that it writes to would settle those of the revoked token and the dead shard. A scanner's stream has about one write for each shard, so that is nearly a record for each write, for ever.
[The stream table](stream-table.md) later bounded that, and settles the second and the third.
