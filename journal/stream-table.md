# Shards remember each outbox's highest id

Three bugs had one cause: the cluster forgot what a device had sent. From format 9 on, each shard keeps a table with the lowest and the highest seq of each
outbox stream, after it has dropped the outcomes. The table has a fixed size, at most 277 GB with replicas for 300,000 devices, and plain writes cost the same as before.

## The problem

Outcomes are kept for 7 days. After that, an outbox had two questions that nobody could answer.

| The question | What stood in for the answer | The bug |
|---|---|---|
| Did this id ever arrive? | A *roll*, which was made only if a node knew that the device's token had been withdrawn. | [revoked-token-expires-queued-write](bugs/revoked-token-expires-queued-write.md), and any device that was switched off in mid-batch |
| Has a copy of my file sent this write, under a claim that a recovery has lost? | The write's age, by the device's wall clock. | [early-clock-expires-young-write](bugs/early-clock-expires-young-write.md) if the clock was behind, and [lost-claim-doubles-a-follow-up](bugs/lost-claim-doubles-a-follow-up.md) if it was ahead |

Both are answered by one number: the highest seq that the stream has had recorded in the write's own shard. That number shares the fate of the write, in a move, a recovery or a restore.

## The size

Each opening draws a new stream. At the target's load a scanner makes about 2,400 writes a day (70,000 a second × 12% ÷ 300,000 scanners), which reach about 1,400 of the 2,000 shards.

| What a shard keeps | The sum for a year | Verdict |
|---|---|---|
| The last completion record of each client, in the store | 300,000 × 365 × 1,400 = 153 billion records, of about 40 bytes: 6 TB, and 18 TB with replicas. It grows for ever. | Not built. |
| A row of 22 bytes for each stream | 3.4 TB, and 10 TB with replicas. It grows for ever. | Not built. |
| One number for each device's name | 300,000 × 2,000 rows: 13 GB | Not built. Two outboxes that share a name would hide each other's ids. |
| **A row for each stream, until the table is full** | 2,048 buckets × 1,024 rows × 22 bytes = 46 MB a shard, 92 GB in all, and **277 GB with replicas**, in any number of years | Chosen. That is 0.1% of the target's disks. |

All streams of a name share a bucket. A full bucket gives each of its names an equal share, and *folds* a name's older streams into one row. With 300,000 names the share is 7 rows.
If there are more names than rows, the oldest names are folded into one row for the bucket. A folded row only overstates what a stream has sent, so folding can cost an answer, but can't make one wrong.
A device that is away adds no streams, so its rows stay for as long as it is away. A small cluster never folds.

## Who is in the table

An outbox's stream looked like any other client: a name, a slash and a random tag. We first meant to take every client, so that old libraries would gain too.
But the standard benchmark keeps outcomes for 45 s, and has 6,000 clients on 2,000 shards. Nearly each of its writes would have changed a bucket.
A flag on the write would not do either: a look-up must know that the stream's *lack* of a row means something.

So a stream's tag now begins with a tilde, as in `scanner-17/~7Q2M4X9B3TA`. Old nodes take that like any other name. The asynchronous writers of Java, Python and TypeScript run the outbox's machine, and so are in the table too.

## When the table is written

To update a row with each write would cost a read and a private record for each. So the owner *sweeps* instead (`owner/streams.go`): it reads the completion records
a third of the way through their life, and merges their rows into the buckets. A private record, the *coverage*, says from which seq on the table speaks, and from which on it lacks records.
A shard that has only plain clients logs its coverage once, and is never swept.

- **The table never holds outcomes back.** That would break `erase-within`. If a sweep comes too late, the coverage starts again above what was dropped.
- **An upgrade** starts the coverage above the shard's highest seq.
- **An id that is older than a recovery of its shard, or than a restore,** gets no answer from the table, as its record may have been lost.
- **A follow-up's note** names a second row of its stream, in the target. So a write that a recovery has lost together with its claim is still found once the note is gone.

## What the libraries do

The outbox's rules have hardly changed. A look-up gets `NEVER_ARRIVED`, and a search gets a `position` or a low `keptFrom`, which all four libraries knew how to read. They have two small additions:

1. The tilde.
2. The file keeps the highest id that it knows a shard to have recorded. A write that has no [floor](outbox-floors.md) keeps that id, as a time for a second search.

The second is needed because of folding. On a full table, a backup that is a week old belongs to a folded stream, and only a search from that time shows that it is older than the fold.
The owner then gives a sign, whatever the device's clock says. The price is that a sound file's backlog ends as `EXPIRED`, if its claims' shard is recovered while it is offline
for longer than outcomes are kept, and other outboxes of the same name push the fold past its floor. So give each device a name of its own.
The file at first kept the latest time that it was told, and that was the write's floor. If it was fast, [a search missed the write](bugs/fast-time-hides-a-sent-write.md).

SQLite's files keep the time in the random word of their head, and Go's in a new field of a record. The libraries of 1.3.0 pass both over, so no file has a new version.

## What it replaces, and what it does not

For a marked stream in format 9, neither a roll nor the wall clock decides anything that the table covers. We could delete neither of them yet:

- **Rolls** are still made and read, because the streams of 1.3.0 and earlier are not marked, and a file may hold such a stream for years. They can go, with the cut-offs and `token/writers.go`, once those libraries are no longer supported.
- **The wall clock** still decides where the table can't: with nodes of format 8, for a floor from before the coverage, and for a write without a floor while its name has folded streams.
  The pages of the two bugs have the pairs of histories that nobody can tell apart there.

## What it costs

These figures are from four cores of a busy machine.

| | Without | With |
|---|--:|--:|
| `BenchmarkWrite/scan` in the owner, the median of 7 alternating runs | 1,616 ns (1,562 to 1,776) | 1,589 ns (1,486 to 1,813) |
| `BenchmarkWrite/hot-counter` | 790 ns (675 to 841) | 787 ns (658 to 816) |

That compares the owner with and without the two checks for a tilde, which are all that a plain write pays on its way. A shard that has streams also reads all its records once in a sweep.
For 2 million records in a store in memory, that took 45 ns for each if none was a stream's, 105 ns if 12% were from 300,000 streams, and 270 ns if all were.
A sweep logs each bucket that it changes. With full tables that is 92 GB in 2.3 days, beside about 3.5 TB of writes. We have not run a cluster with full tables.

## What went wrong on the way

- **The first sweep was one read of the store.** By reading, it would have held up a node's stop and a shard's move for minutes on a busy shard. It now reads a piece in each tick.
- **The coverage was logged after the check for room.** With tight limits the simulator saw a write pass the bound on pending bytes behind it.

## Tests

`streams_test.go` in `engine/once` and `engine/owner` have the rules. In the simulator's strict seeds of format 9 all clients are streams, and every id is looked up once its outcome is gone.
Five planted bugs are caught there (`sim/outbox_test.go`). The simulator does not date its recoveries, so searches are tested only in the owner and on real nodes.
