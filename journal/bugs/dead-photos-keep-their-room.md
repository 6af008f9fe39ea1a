# dead-photos-keep-their-room

**State.** Fixed. It needed format 9, so no release had it.

**Found by** [an independent test of the new storage](../runs/new-storage.md), before 1.4.0.

**How it showed.** A record kept its latest 200 photos of 64 kB, and got 14 small events with each photo. After 2,400 photos and a pause of 30 s, the store took 148 MB. In format 8 it took 13 MB.
No answer was wrong.

**Cause.** A marking counts an event file's dead events, and does not weigh them. Here they are 6% of the events and over 90% of the bytes, and a sweep for room waits for an eighth.
Merges of runs copy dead events too. The fix of [long-history-keeps-its-room](long-history-keeps-its-room.md) asks only the tree's tables, which now have just pointers.

So by the code, those bytes wait for the purge. That is 68 minutes for each GiB of the store, up to nine tenths of `erase-within`, or about two minutes for each GiB once the disk is 90% full.
The same should hold for large events that expire sooner than the small ones beside them. Neither the wait nor that case was run.
On a disk of 450 MB, 9,600 photos did not stop the node, as the faster purge began in time. But the long log gave way first, and at one point had 1 MB left.

The same mistake was in two more places. A marking was begun by a count of cuts, so one erased history among many records began none. A merge of runs handed only a count of dead events on to its files.

**Fix.** Each event file has 32 to 63 samples in the manifest, at even distances in bytes. A sample now names the event that has its byte, by hashes of the key and the field, and by the position (`store/event_sample.go`).

- A checkpoint notes the samples that its cuts hide. Each time that those stand for a sixteenth of all events' bytes, the store takes the files' garbage from them, and every fourth time it marks.
- A marking notes the samples that no live pointer covers. A file's share of garbage is its share of dead events, but within 0.1 of its share of dead samples. So the error is bounded in both directions, and events of one size are still judged exactly.

Samples only choose the time. The exact count still says whether a file is clean, so `erase-within` does not depend on them. A patch takes the samples of its dead events out of the manifest.
The cost is about 450 bytes of the manifest for each event file, and one look-up in a map for each sample at each checkpoint that has cuts.

| Option | Verdict |
|---|---|
| Samples of packs, from the table's index, as the tree has | Not built. A photo of 2 KB shares its pack with live events, and would count for nothing. |
| A size in each pointer | Not built. It costs a byte a write, and a trim would have to guess its share of a pointer. |
| **Samples that name events** | Chosen. |

The store of the first paragraph now takes 13 MB.

**What is left.** The bytes that cuts have hidden since the last marking are forgotten at a restart, and a marking's result is dropped for files that were merged during its walk.
If little else dies, those bytes wait for the marking that comes by the clock, after 34 minutes for each GiB of the tree. The tree is about a twentieth of the store.

**Tests.** `TestDeadEventsCountByTheirSize` in `storage/store`. Its six cases all failed before the fix.
