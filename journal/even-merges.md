# Even merges, and fewer of them

The store's merges came in bursts, on all replicas at once, and a large store rewrote itself twice in each `erase-within`.
Completion records were merged twice, and events up to three times, in merges that needed 400 GB of spare room.

**Merges now spend credit that the writes earn, a purge waits for up to nine tenths of its time, completion records are merged once, and events twice, in steps.**
The first two apply to format 8 as well.

| Change | File in `internal/storage/store` | What it gains by itself |
|---|---|---|
| Credit | `credit.go` | The merges of the busiest second write 32 MB in place of 81, at 25,000 writes a second in format 8. That is one run each. |
| A later purge | `purge.go` | In format 8, purges write 556 bytes a write after 24 days and 479 after 27, in place of 935. The store is 3.6 and 4.5% larger. In format 9 they were cheap already. |
| Filters of clients | `find.go`, `chores.go` | Merges of completion records write 36 bytes a write in place of 78, and checkpoints 2 more. |
| Fewer markings | `event_garbage.go` | They read 22 bytes a write in place of 84. |
| Wide merges of runs | `event_merge.go` | At the target's size an event is copied twice, not three times. A copy is about 100 bytes a write. |
| Merges of runs in steps | `event_merge.go` | A restart loses 1.5 GB of work at most. The last tier needs about 10 GB of spare room at the target, by arithmetic. |
| Dead events wait at a peak | `event_garbage.go` | Where parcels expire after 30 s, sweeps write 4 bytes a write in place of 32. The store is then up to 1,014 MB, not 730. |
| Merges of runs wait for the end of a peak | `peak.go` | This puts work off, and saves none. |

Bytes a write are those of `BenchmarkTarget`, which [Event files](event-files.md#the-numbers) describes, before and after each change:

    go test ./internal/storage/store -run '^$' -bench 'Target$' -benchtime 31250x -aged.shards 12 -aged.segment 32768

Commit ae53df2f has these changes and the coded tables. Its figures leave out both logs, which took 160 bytes a write at 330,000 writes a second.

| Parcels, and what they stand for | 8,000: 0.2 TB | 31,250: 0.8 TB | 125,000: 3.3 TB |
|---|--:|--:|--:|
| Checkpoints | 189 | 190 | 191 |
| Merges of runs | 162 | 202 | 202 |
| Merges of completion records | 48 | 33 | 33 |
| Merges and purges of the tree | 16 | 25 | 45 |
| **Bytes written a write** | **415** | **451** | **471** |
| Bytes kept a parcel | 5,958 | 5,907 | 5,940 |

Merges of runs read up to 3.5 times what they write there, as each step opens every input anew, and the benchmark's steps are tiny. At real sizes that should add a quarter at most.
These stores would have had two tiers anyway. That the target has two and not three comes from a test of the planner alone, `TestALargeStoreMergesItsEventsTwice`.

## Credit

A merge used to work for a quarter of the time, whatever the load, and more as it fell behind. Replicas get the same writes, so their merges begin together.

Each chore now earns, for each byte that the node applies, the weight that the last checkpoints gave to the same kind of data for such a byte.
A merge's work is about three quarters of its inputs' weight, so it ends shortly before the next one of its tier is due.
A quiet node would never end a merge that way. So all chores together also get 32 MB of work a second, if that is more.
A node without writes has no syncs to hold up, and gives each chore four times that.
Each step of urgency adds as much again, but only for the kind of chore that is behind. At the highest step no credit is needed.

| Option | Verdict |
|---|---|
| One balance for all chores, with three bytes of work for each byte applied | This was the prototype. No one ratio fits: format 9 needs under one, and an old store in format 8 over four. Chores of different needs would also get equal shares, so that one kind's lateness would hasten all. |
| A speed in proportion to the work that is due | Not built. It would rush a merge of 400 GB, and each merge would begin with a burst. |
| **An allowance for each chore, from what checkpoints have saved** | Chosen. It needs no lock and no estimate of the disk. |

A slow merge keeps its place for longer. So each kind of chore now has places of its own, where all but those on event files shared up to five.
The first tier of runs has one to itself. When it shared two with the second tier, a test of a long peak showed the second taking both.
The top cell also holds up to 22 checkpoints while it is merged, and a new key asks that many filters.

**Filters were a burst of their own.** To build one takes 65 ns a key, with no pause: about 60 ms for a busy node's checkpoint of completion records, and more for a merged segment.
In format 9 a large filter is built in slices of 64,000 to 128,000 keys, with a rest between them (`table/filter.go`). That takes 5% more memory.

## The purge's margin

A purge began at half of `erase-within`, whatever the store's size. It now keeps a margin in which the store could be rewritten twice at 32 MB a second.
The margin is at least a tenth of the time allowed and an hour, and at most half of that time. So a store of 2 TB waits 27 days of 30, and one of the target's size 24.

Within the margin, each chore gets the credit to rewrite the whole store in half of the margin. From a quarter of the margin to its half, urgency rises to its highest step.
A node that was down meanwhile starts at that step. The promise has never covered the time for which a node is down, but an outage of three days can now make a node late where it took fifteen.

The manifest has erased keys too. During a purge that never pauses, it used to be written anew after a quarter of the grace. That would now be longer than the margin, so it goes by the margin.

`TestAPurgeWaitsAsLongAsItSafelyCan` runs the real tidier on a fake clock and a disk of limited speed, in both formats. It covers restarts, an outage that ends just before the deadline, and a store that is too large for its usual speed.
Its first version had a disk without a limit, and passed with no margin at all.

## Completion records

A look-up of an id that has no record must learn whether the client has a later one, and so reads a pack of each later segment. That is why segments were merged 16 at a time, and then 16 of those.
In format 9 a checkpoint's segment has a filter of its clients in each shard, of about a byte for each. Those segments wait until there are 256, and the merged one has no filter.
A look-up reads the first segment whose filter admits the client, and then twice as many each time.

| Reads for 100 look-ups, after 255 and after 341 checkpoints | Format 8 | Format 9 |
|---|--:|--:|
| An unknown client | 1,306 and 989 | 0 and 76 |
| A busy client's id, recorded or absent | 141 and 160 | 100 and 160 |

- A client whose writes arrive many checkpoints after their ids' times can cost more reads than before: up to two for each checkpoint of its lag, where it was about 20 in all.
- A copy of a shard reads up to 240 more segments.
- The filters take up to a thirtieth of the node's memory, and nearly twice that during their merge. If the filters' budget is short, the store merges 16 at a time again.
- Below about 16,000 writes a second on a node, 256 checkpoints make too small a segment to be left alone. Records are then merged twice, where it was three times.

The first rule looked only at whether the oldest segment of a group had a filter. But that one loses its filter when it is rewritten for its expired records. With outcomes kept for 45 s it then took 15 others into a merge, for 30 bytes a write. Each segment now counts for itself.

Filters for merged segments too would take a byte for each write of seven days. Merging 64 once, with no filters, would leave four times as many segments for an old id.

## Merges of runs

**Steps.** A step writes about 1.5 GB of the new run, commits that, and deletes the inputs that it has passed. Nothing else is stored: a run whose origins contain those of others is an unfinished merge, and the end of its last file says where to go on.
The first tier's inputs each span all keys, so that merge still needs room for its whole run, which is a 256th of the events. It takes fewer inputs if that is over a quarter of the free space.

The files of an unfinished merge are not swept. The tree may have joined pointers across its inputs, and a sweep of the new run's last file would move the merge back. A purge hastens the merge instead.
To give each input a new start was the other design. It would have needed a new segment for each of 4,096 inputs at each step, or a second number in the manifest.

**Two tiers.** The first merge waits until its inputs make a 256th of all events, from 64 up to 4,096 checkpoints. At the target that is 11 hours. The second takes 16 of those runs.
Two tiers of 256 would write as little, but the first would span 43 minutes and bring no parcel's events together. A history of a parcel under way would then take a read for nearly each event.
The price is paid by a record that gets an event in every checkpoint: in a large store, a page of its last 1,000 events takes 1,000 reads, 64 at a time, where it took about 130.

Such a record also showed that choosing the lowest of 4,096 sources by a scan is quadratic, so the queue now orders stretches and not records. Open cursors share their windows' memory once there are over 256.

**Peaks.** While a node applies over 16 MB a second, new merges of runs wait, until 4,096 runs are due, or fewer on a node with under 4 GiB. A history then takes a read for each event of the peak.
So **a benchmark of ten minutes at full speed sees no merge of runs.** To compare it with a store that never rests, add about 100 bytes a write for each of the two tiers.

At a peak, dead events may also grow to half of all, or to a quarter of the free space if that is less, before files are swept for their room. That is a real saving where records are short-lived, as more files die whole.
The table's figure is of one node at 90,000 writes a second, with `waybill bench --nodes 1 --small-disk --memory 2GiB --duration 200s`, one run each.

## Markings

A marking came after each tree's weight of writes, or as often as 4 MB a second allowed. It now comes when the cuts since the last one suggest that a sixteenth of the events have died.
A few cuts can hide any number of events, so a marking also comes when a quarter of the events' bytes have been written since, and at 512 KB a second.
[Samples of the events](bugs/dead-photos-keep-their-room.md) have since replaced the first two rules.

The disk's use then swings by about a sixth in the test of a level disk, where it was up to 39%. With one shard and keys in order it is still close to the third that the test allows, as the tree itself swings by a fifth there.
Our first estimate divided the cuts by all heads in the tree. A record is in two or three segments, so markings came less than half as often as they should.

## Where records expire young

`--small-disk` lets each parcel expire 30 s after its delivery. [A run of 260 s](runs/speed-format-9.md#the-standard-load) with that load wrote 392 bytes a write, of which merges of runs were 77, although it was at a peak.
The cause was an exception to the wait: files with dead events were merged at once, so that a sweep would not walk the tree for each few of them. Under this load every file soon has dead events, so the store copied events that had seconds to live.

| Change | What it gains by itself |
|---|---|
| At a peak, only a purge that is due ends the wait. One sweep takes more files if they have died whole. | Merges of runs write 0 bytes a write. A test of such a peak made 14 merges before, and makes none. |
| Outside a peak, a merge also waits while events die at least half as fast as they come, if its inputs are over a quarter of all events. | One node at 53,000 writes a second wrote 90 bytes a write for those merges without this rule. At 35,000 with the rule, two runs of 240 s wrote none. One of 170 s wrote 77, probably for a merge that began before the first parcels had expired. |
| Between markings, the [samples](bugs/dead-photos-keep-their-room.md) estimate the garbage, and only every fourth estimate is a marking. | At 35,000 writes a second, markings take 2.4% of a node's processor time in place of 8.0, and sweeps 10.2 in place of 9.1. That is one profile each. |

This work is saved and not put off, since the files die before anything copies them.
One node at 80,000 writes a second, with 2 GiB and `--small-disk`, wrote **314 bytes a write** in the second half of ten minutes, and its events stayed between 460 and 790 MB.
Of those bytes the shared log had 127, checkpoints 125, the long log 48, the tree's merges 8 and sweeps 5. The machine was crowded, so that run says nothing about waits.

Three nodes on 12 cores of a machine that ran nothing else then repeated the run of 260 s at 300,000 writes a second, with commit 3fc5056c. They wrote **306 bytes a write in place of 392**, and no answer was wrong.
Checkpoints had 127, the shared log 125, the long log 47, the tree's merges 6, sweeps 1 and merges of runs 0. That is one run, and no run of ten minutes was made at this rate.

**Its p99 was 912 ms, so the tail is not mended.** The host withheld 211 s, and even before the first expiry the seconds' median p99 was 62 to 83 ms, where a quiet host gives 40. Later it was mostly 74 to 109, with 40 s of overload.
A write took 36.4 µs, as in the earlier long run, where one minute without expiry takes 32. That is 10.9 of the 12 cores.
In one node's profile of 30 s, sweeps took 14% of the processor time, and all of the tidying 22%. A sweep walks the whole tree, even for files that have next to nothing left to copy. That walk is about as large as the gap between 32 and 36 µs.

### Fewer walks at a peak

We logged each walk of one node with 800 MiB, at 80,000 writes a second for 240 s with `--small-disk`. Old and new ran side by side on a crowded machine, with their data in memory.
The share of the processor is of the last 100 s.

| Rule | Walks | Walks' share of the processor | Bytes a write for sweeps | Most bytes in event files |
|---|--:|--:|--:|--:|
| Before, in two runs | 10 and 10 | 3.2 and 4.5% | 3 | 956 and 939 MB |
| A sweep takes more files if they are mostly dead ([the patch](runs/wider-sweeps.patch) applies to c8054927) | 9 | 3.3% | 3 | 930 MB |
| **At a peak, a file that has died whole waits for the next sweep** | **5** | **2.7%** | **1** | 1,107 MB |

The first guess was wrong: we thought that the limit on a sweep's size split each sweep into several walks. The log showed that over half of the sweeps were for a few files that had died whole, often with under 20 MB together.
Those now wait until the store has as much garbage as it allows at a peak. That costs a sixth more room for events while the peak lasts, within the bound that the free space already sets. A purge that is due does not wait.
To let the walk pass over the heads' values would save under a sixth of it, by the same profile, and was not built.

Two loads stay above 350 bytes.

- **Records that outlive 4,096 checkpoints** pay for one or two copies of each event, at about 87 bytes a write each, and 33 for long-lived outcomes. By arithmetic the standard load without expiry comes to about 415 with one copy.
  Its floor is three copies of the text, which are 225 bytes. To get below 350, a checkpoint would have to leave the texts in the shared log until their first merge. We did not build that.
- **Short-lived records outside a peak** wrote 400 to 407 at 35,000 a second. Sweeps were 53 of those, as the store then allows only an eighth of garbage.

## On a real disk

Commit 72032cb9 ran the standard load in format 9 at 330,000 writes a second for 230 s, with the nodes on 12 cores of an AMD machine and a window of 30 s.
It ran once as it is, and once with [a switch](runs/old-pace.patch) that turned off the credit, the waiting at a peak and the filters' slices. No answer was wrong.

| | Writes a second | p99 | CPU a write, µs | Bytes a write | Of those, merges of runs | Processor time that the host withheld |
|---|--:|--:|--:|--:|--:|--:|
| Switched off | 330,000 | 173 ms | 33.7 | 361 | 50 | 4 s |
| As it is | 304,000 | 47 s | 34.5 | 321 | 0 | **342 s** |

**The second run says nothing about waits.** It was in overload from its first second, before any merge was due. So no run has yet shown that the credit lowers the p99.
Two more pairs ran on one node with two crowded cores, at 110,000 a second. Their p99 were 7.1 and 0.3 s as it is, and 1.0 and 1.2 s switched off, which says nothing either.

The first run shows that **the disk is no longer the limit at this rate.** It took 300 to 380 MB a second, and a write mostly waited 0.2 to 0.4 ms for it. One sync of the log in 1,000 took over 16 ms.
The nodes used 10.7 cores in the first 50 s, when the seconds' median p99 was 44 to 50 ms. With merges they used 11.3, and it was 65 to 147 ms.
So we did not try direct I/O for tables, or another way of writing them back. What is missing for 330,000 at 50 ms is 2 to 3 µs of processor time for each write.

A drill in format 9 passed, with 256 MiB a node, 14,000 writes a second, and 270 s of kills and losses of power. We did not check that a fault fell between two steps of a merge there. The simulator reaches such merges.
