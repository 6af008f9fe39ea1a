# Import

There was no way to bring data in, and `export` left the events out. A loader that was written by hand on the library, killed and run again, summed to 563,280,300 where the file had 490,000,000.
An import must create each record once, finish a record that it had begun, and change no other. [The manual](../docs/operators/import.md) says how to use it.

## How a second run knows what the first has done

| Option | Verdict |
|---|---|
| Ordinary writes, with ids saved in a file beside the input | Rejected. Ids expire after the window, and an import may be run again days later. A write can't give an event another client or position. |
| A new operation, "create unless the key exists" | Rejected. A second run would bring back a record that a client had deleted, and could not tell its own records from those whose keys were taken. It would also need a place in four libraries, the tokens, the fingerprint and the audit, and a completion record for each parcel. |
| A mark in each record that names the file | Rejected. It stays in every head for good, and goes with a deleted record. |
| **A mark for each file in each shard** | Chosen. This is how [follow-ups](follow-ups.md) apply once. |

The command sorts the file's records by shard, and splits long ones into **pieces**. A request says how many pieces come before its own. The owner does those that follow its mark, and logs the new mark in the same entry as their effects.
So a lost answer, a second importer and a run on another machine are all the same case. A file is known by a hash of its pieces, so the way it was saved does not matter.
The mark also counts the records that were created or left out, so every run prints the true totals. A mark is never dropped. It takes about 40 bytes, and up to 5 KB if the keys of the last request were all taken.

The request goes only through an operators' route, which needs the role `admin` and format 9. No client can send it, so the audit of clients' histories has no new operation to learn.

Nothing new is stored for an event. The owner logs one write that creates the record, and then one for each event, under that event's client and seq and with no completion record, as for a follow-up.
Consumers of changes get kinds that they already know, because the Java library of 1.3.0 has a fixed list of them.

## A history that is not yet whole

A client's append would take a position that belongs to an imported event.

| Option | Verdict |
|---|---|
| Give the history its whole length at once, and fill in the events from the newest back | Not built. Appends could go on, but the store's pointers and merges assume that later positions are in later files. |
| Make appends wait | Rejected. After a killed import, one record would hold up all of a client's writes to that shard, and a line of follow-ups. |
| **Refuse appends to that history** | Chosen. The answer is final and true, and all other operations go on. |

The unfinished history has a digest of all its events in its notes. Only pieces with that digest may add to it, so a corrected file can finish what the first had begun, and a different history can't.

## What a cut has queued

The importer applies queued follow-ups and commits to their records itself, with the engine's evaluator, before it sends those records. So a follow-up is imported exactly if its record is.
Had they been sent as steps of their own, a second export of the same cut would have added them again, since its lines come in another order and so make another file.
A commit goes first, as it holds its record's lock. The queued lines come last in an export, so the export of a cut has a first line and a counted last line, and the import refuses a file that lacks either.

## Reading CSV

An import can't be undone, so the reader stops wherever a value could mean two things. It was tried on 114 variants of two small files, as spreadsheets, Windows and people write them.
One was misread in silence: a spreadsheet's row of totals became a record, which doubled the sum. That row is now refused. Dates that a spreadsheet has saved as serial numbers still become counters, which the command says.

## What the simulator found

Three bugs were in the first version, and none showed on real nodes with small records.

- [The events of a record with a large head got wrong positions](bugs/import-builds-on-a-reused-head.md).
- [An import took the room that it then waited for](bugs/import-takes-its-own-room.md). The first guess was that the seeds had too many importers, but they failed with two as well.
- [Many importers shut out a shard's clients](bugs/importers-shut-out-clients.md).

## Speed

The aim is a million parcels in 10 s on 12 cores. **A million rows of CSV take 2.3 s. A million parcels with ten events each take 17 s, and miss the aim.**
These are all the runs of `bench/import` with cbd6d539 on a quiet machine, where three nodes and the command shared 12 cores and one disk. The host withheld under a second in each, and each export matched its file.

| Parcels | File | Import, s | The check alone, s | Command's CPU, s | Nodes' CPU, s | A second import, s | Export, s |
|---|---|---|---|---|---|---|---|
| 1,000,000 rows of CSV | 32 MB | 2.3, 2.2, 2.3 | 1.5 to 1.6 | 2.5 to 2.7 | 5.2 to 5.5 | 1.7 to 1.8 | 0.8 |
| 1,000,000 with ten events | 1,923 MB | **17.2** | 4.2 | 40 | 76 | 4.3 | 7.6 |
| 300,000 with ten events, and `LOAD=50000` | 577 MB | 5.9 | 1.2 | 12 | 39, with the load | 1.4 | 2.4 |

The large import took 116 s of processor time, which 12 cores could give in 9.7 s. After the check, only about half of the cores were busy. We did not trace what the rest waited for.
**An import hurts the clients' tail.** The 20 s of load had a median of 6 ms, but a p99 of 237 ms and a longest wait of 430. All 50,000 writes a second applied, and no answer was wrong.

Earlier runs had three cores of a busy machine for all three nodes and the command together.
They used a release build of 7fda0b9d, with 64 shards. Each event has 100 random bytes, and each export matched its file.

| Parcels | File | Import, s | Of that, the check, s | Command's CPU, s | Nodes' CPU, s | Export, s |
|---|---|---|---|---|---|---|
| 1,000,000 rows of CSV | 32 MB | 2.7, 3.9, 4.1 | 1.5 to 2.2 | 2.1 to 2.8 | 3.0 to 4.3 | 2.9 to 3.5 |
| 1,000,000 with one event | 329 MB | 9.9, 12.3, 9.5 | 4.2 to 4.8 | 10.8 to 11.8 | 14.0 to 15.2 | 5.3 to 7.3 |
| 200,000 with ten events | 384 MB | 10.8, 8.4, 8.9 | 2.6 to 3.1 | 6.2 to 7.0 | 15.5 to 19.5 | 2.7 to 3.1 |

The check and the sending do not overlap, and CSV is parsed on one core.

The first profile had two fifths of the nodes' time in the logs' encoder. That did not know the flags of a part's change, which imported events share, so each position made a new shape.
Mending that took the nodes from about 26 s to 16 s for two million events. What is left is spread out: checkpoints have 30%, encoding 15%, the owner 13%, and page faults on new nodes 14%.
The command spends 44% of its time in the JSON library. A parser of our own, and one logged write for all of a record's events, would be the next steps. The second would need a client and a seq in each logged event.

While clients write to a node, an import counts there as background work, which may take half of the processors. Its cost is estimated from the figures above (`node/import.go`).
That helps only a little on three cores. Beside `LOAD=2000 bench/import 100000 10`, the clients' p99 was 418 and 353 ms without that rule, and 255 and 255 ms with it. The command and the load shared those cores too.

## What is left

- A history with a gap, as 1.0.0 could leave, is exported with its gap, and the import refuses that line.
- The export and the import each hold one whole record in memory. A node holds only 64 KB of it.
- A cut's list of refused follow-ups is reported, and not put into the new cluster's list.
