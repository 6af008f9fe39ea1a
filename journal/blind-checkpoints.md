# Checkpoints that read nothing

A checkpoint read a record's old head if a write had moved its deadline, erased it, or trimmed one of its histories. On a young store those reads hit a cache.
On an old one each takes 1 ms, they came one after another, and [a node stopped taking writes](bugs/ttl-stops-cold-writes.md) at under 3,000 a second.

## Deadlines

The list of deadlines must lose a record's old one.

| Option | |
|---|---|
| Overlap the reads | Each follower still reads once for each write, where its roofline is none. |
| Leave old deadlines in the list until a merge of heads meets them | The owner's patrol reads a head for each stale one, every 5 s, and a parcel has ten. |
| List a record only once, and list it again when the patrol finds its deadline moved | Ten times fewer keys in Pebble, for one more read in a parcel's life. It changes the owner's patrol, and is worth trying with the store's next layout. |
| **The write says which deadline it moved** | The owner has the old head anyway. |

Only the last was built. It logs the two deadlines' exclusive or, as an event of no field: 3 bytes if the deadline stays, up to 10 if it moves, and none for a record without one.
The simulator's model store checks each against the head that it holds. An entry of an older format lacks it, and is still looked up.

## Erasures, trims and deletions

These must find the events that go, and only the store knows where those lie.

| Option | |
|---|---|
| Merges of heads find them | No random read at all. But a trim would wait for a rewrite of all heads, and long histories' lists would grow meanwhile. |
| Read them behind the checkpoint, from its view | A crash in between leaves the text on the disk for good. |
| **A cut** | The checkpoint saves which events are gone, by field, position and pack number. The tidier settles that later, with 64 reads in flight. |

A first plan let reads ignore cuts, since the newest event at a position wins. That is wrong if a history is deleted, begun again and trimmed within one checkpoint:
the trimmed events are never written, so a read that raced with the trim would get the deleted history's. Reads therefore look a record's cuts up. Those have a small range of keys to themselves, so that costs no read of the disk.

A snapshot carries cuts as they are. Pack numbers are the same in every store, but the receiver must number its next packs above a cut's.

Each replica still reads once for each erased record, which is a tenth of the standard load's writes, but no write waits for that.

## Result

With three million parcels, reads of 1 ms and 3,000 scans a second with a time to live for 70 s, every write was answered within 10 s.
`TestACheckpointReadsNoOldRecord` counts the bytes that a checkpoint reads for each of the four operations. 1,700 seeds on the real store pass, and two planted bugs in cuts are caught.
