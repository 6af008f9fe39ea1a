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

Both bugs were in the first version, and neither showed on real nodes with small records.

- The events of a record with a large head were built on a head in the cache, which the previous event's change had taken back. An event got the position 1 for 5.
- The owner opened an entry to read the time before it had a piece's head. With little room for pending bytes, that entry took the room which the piece then waited for, while the cache lost the head again.
  The first guess was that the seeds had too many importers, but they failed with two as well.

## Speed

The figures follow from `bench/import`.

## What is left

- A history with a gap, as 1.0.0 could leave, is exported with its gap, and the import refuses that line.
- The export and the import each hold one whole record in memory. A node holds only 64 KB of it.
- A cut's list of refused follow-ups is reported, and not put into the new cluster's list.
