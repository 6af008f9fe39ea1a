# Event files: events leave the merge tree

In a store of the target's age, over half of all bytes written were copies of events that had not changed.
Each merge of the tree copied them. So did the purge, which rewrote the whole store every 15 days, because expired parcels lie in every cell.

**In format 9 the events lie in files that are grouped by age, and the tree has only pointers to them. The store then writes 702 bytes a write in place of 1,755. A whole history takes 2.3 to 3.1 times as many reads, and a head still takes one.**

## The design

| Part | What it does | File in `internal/storage` |
|---|---|---|
| Event files | A checkpoint writes its events to a table of their own. The files that cover one range of checkpoints make a *run*. | `store/event_file.go` |
| Pointers | The tree gets a stretch that has the checkpoint's number in the place of the events. | `store/pointer.go` |
| Merges of runs | From 64 to 4,096 runs that are neighbours in age become one, until a run has a sixteenth of all events. The tree does not change. | `store/event_merge.go` |
| Marking | A walk of the tree counts each file's live events. It reads no event file. | `store/event_garbage.go` |
| Sweeping | A file with dead events is copied without them, or simply deleted if it has no others. | `store/event_sweep.go` |
| Patches | A file with few dead events has only their packs overwritten, by way of a redo log. | `store/event_patch.go`, `table/patch.go` |

Each checkpoint is told the cluster's formats, so a store changes over while it runs. Only checkpoints ask. All else follows from whether there are event files.
Snapshots are as they were, since the sender follows the pointers. A segment may have events and pointers side by side.

## The numbers

`BenchmarkTarget` plays the life of the target's parcels on the real store, with small segments, and counts the tables' bytes. It leaves out both logs and the manifest.
These are counts, and they repeat closely. No time was measured, because the machine was busy.

    go test ./internal/storage/store -run '^$' -bench 'Target$' -benchtime 31250x -aged.shards 12 -aged.segment 32768 -target.format 8

| Bytes written a write | 31,250 parcels, format 8 | Format 9 | 125,000 parcels, format 8 | Format 9 |
|---|--:|--:|--:|--:|
| Stands for | 0.8 TB | | 3.3 TB | |
| Checkpoints | 279 | 303 | 281 | 306 |
| Merges of the tree | 414 | 63 | 572 | 105 |
| Purges of the tree | 940 | 8 | 1,105 | 8 |
| Merges of event files | | 205 | | 231 |
| Sweeps | | 0 | | 7 |
| Merges of completion records | 123 | 123 | 122 | 122 |
| **In all** | **1,755** | **702** | **2,079** | **778** |
| Bytes that merges, markings and sweeps read, a write | 1,747 | 835 | 2,063 | 957 |
| Bytes kept a parcel | 6,559 | 6,390 | 6,504 | 6,359 |
| Reads for a head | 1.02 | 1.04 | 1.03 | 1.04 |
| Reads for the history of a parcel under way | 5.0 | 11.4 | 5.0 | 13.5 |
| Reads for the history of any parcel | 1.3 | 3.6 | 1.3 | 4.0 |
| Megabytes read for a shard's snapshot | 17.7 | 17.0 | 70.1 | 66.7 |

A history's reads come in two waves: first the pointers in each segment that has the record, and then the events.
Sweeps write next to nothing, because a run expires within about 13 days, and its purge may wait for 15.

### What each step gains by itself

Here one parcel in 500 is erased early. The files must have many packs for that to mean anything, so the flags are `-aged.segment 4000000 -target.checkpoint 0.006 -target.early 500`.

| Bytes written a write | Tree | Merges of event files | Sweeps | In all, with checkpoints and completion records |
|---|--:|--:|--:|--:|
| Format 8 | 1,451 | | | 1,949 |
| Event files, and sweeps that copy whole files | 73 | 197 | 351 | 1,144 |
| With patches | 73 | 197 | 33 | 826 |

A sweep still reads the whole file that it patches, which comes to 508 bytes a write here.
Event files without their merges were not measured. They would save the 197 bytes, and a history would take a read for each event.

| Runs merged at once | Bytes a write for those merges | Reads for a parcel under way | Runs at the end |
|--:|--:|--:|--:|
| 16 | 298 | 10.3 | 31 |
| **64** | 205 | 11.4 | 46 |
| 256 | 195 | 12.7 | 105 |

These stores have two tiers of merges. The target has a million checkpoints in a parcel's life, and so three tiers.
A run with 11 writes in each checkpoint had three as well, and wrote 327 bytes a write for them (`-benchtime 125000x -aged.segment 131072 -target.checkpoint 0.02`). Its other figures mean little, as most of its packs had one item.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where do pointers lie? | In the segment's table of events, as a kind of stretch. Cuts, trims and overlaps then work on them unchanged, heads stay as small as they were, and a busy record's pointers fill as many packs as they need. | In the head. That would save the second copy of the key, which is most of the 24 bytes that pointers add to a checkpoint. But every reader of heads would change, and a head could grow without bound. It would spare no read, as each segment's head would be needed. |
| What does a pointer name? | The checkpoint. Runs are only ever joined, so merging them changes no pointer, and the tree's merges join the pointers into one run. | A file and an offset. Each merge of runs would have to rewrite the tree. |
| How is garbage found? | By counting live pointers. The result is exact, needs no state on the disk but the taint, and does not wait for cuts to reach the bottom. | By counting the pointers that merges drop. The files' purge could then begin only after the tree's, and one wrong count would keep erased text for ever. |
| How does one parcel leave a large file? | Its packs are overwritten in place, and the index is made anew. Afterwards the file is an ordinary table. | A hole, with the survivors in a small file. Every read would need the list of holes, and the old index would keep parts of the erased key. |
| What becomes of events in the tree? | They stay there until they are erased. | Moving them to a file. That file would mix all ages, so each purge would copy it as it copies the tree. |

None of the rejected options was built.

## What went wrong on the way

- **A marking counted pointers that had been hidden.** Once a shard has left, a merge may drop its cuts before the pointers below them. The first draft took the live shards from the start of the walk, and a review showed that it could then count too many. Each step of the walk now takes them from its own view.
- **The disk's use swung by more than twofold** in the test of a level disk, when a marking came only after four times the tree's weight in writes, and a quarter of the events could be dead. With once the weight and an eighth it swings by up to 39%. Format 8 stays under a third. That test scans parcels of all ages alike, which is the worst case here. It [now passes in format 9](even-merges.md#markings).
- **The first bound on a patch counted pages.** The simulator's files are smaller than a page, so it could hardly have patched two packs of one. The bound now counts the packs' bytes.

## How it was tested

- In format 8, 20 random histories of 60 checkpoints left the same bytes in every file before and after event files were added.
- The model test runs in format 8, in format 9, and with an upgrade on the way. `TestAgainInFormat9` repeats the fault tests.
- `TestErasedEventsLeaveTheDiskWhereverItCrashes` cuts the power before each write of a purge, and then searches the files, raw and decoded, for the keys and the texts. It first shows that the search finds them.
- `event_crash_test.go` does the same before each write of a patch of several packs, of the recovery from a half-written patch, and of a merge of runs in steps. It fails if a patch is not synced, or if a merge forgets its inputs' taint.
- The simulator passed 700 further seeds of the real store in each of format 8, format 9 and an upgrade. Three real nodes in format 9 served 900,000 writes while parcels expired, and every history was read back.
- Ten lines were broken by hand. Seven failed a test at once. Two needed new tests: the end of an index that has shrunk, and a shard that leaves during a marking. The tenth line was needless, and is gone.

## What is left

1. **The history of a parcel under way reads over half again as much**, which was the bound set for this work. Heads now [carry their pointers](coded-tables.md#histories), and [inherit them](history-reads.md), which has mended most of that.
2. A large snapshot's events now go to [staged runs](staged-runs.md).
3. Merges of runs now go in steps, which [Even merges](even-merges.md#merges-of-runs) describes.
4. The same page has the two tiers that have taken the place of three.
5. The tables now have [a compact coding](coded-tables.md).
6. The purge now [waits longer](even-merges.md#the-purges-margin).
7. Dead events are now [weighed by samples](bugs/dead-photos-keep-their-room.md).
8. Markings now [wait until enough may have died](even-merges.md#markings).
9. Nothing was timed, and nothing was run on a store larger than memory.
