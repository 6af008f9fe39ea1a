# A refilled replica keeps the ages apart

A snapshot's events went into the receiver's tree. So a replica that had been moved or refilled paid for each purge as in format 8, until those parcels had expired, and its markings read all those events too.

**In format 9 the receiver of a large snapshot puts the events in event files, by the deadlines of their records. In the 45 days after a refill the tables then write 291 bytes a write in place of 459.**

## The design

A snapshot has each head before its events, and the head has the deadline. The receiver (`store/event_stage.go`) divides a record's life into 8 to 16 ranges whose width is a power of two, which is 12.7 days for the target's parcels.
Each range has a *staged origin*, far above the numbers of checkpoints, and the same in every snapshot. Records without a deadline share one.

- Each file has one slot, so the files of all shards for one range make a run. Pointers, markings, sweeps and patches work on it unchanged.
- Staged runs are never merged. A record's whole history is in one of them already.
- The first 4 MB of each range stay in the tree, and so does all of a small snapshot. Otherwise 2,000 small shards would make 20,000 small files.
- A snapshot writes at most 32 files side by side, and all snapshots together one for each 512 KB of their memory. Events that find no place stay in the tree.
- A snapshot's last writes may erase what its rows have just brought, so their commit taints the event files, as a checkpoint's does. A marking counts the events of a shard that is staged and not yet installed.

## The options

| Option | Verdict |
|---|---|
| **The receiver goes by deadlines** | Chosen. The snapshot does not change, so a restore from a backup of any format gains too. A deadline also says better than an age what will expire together. |
| Frames carry each stretch's age | The plan until now, and not built. Origins are local numbers, and a sender that had been refilled itself, or upgraded, would have no ages to give. |
| The sender sends whole packs | Not built. It would spare both ends the coding, which is about 0.2 µs an event. But packs have dead events, so erased text would reach new disks and backups, and the sender's dictionaries and runs would have to travel too. |

So a refill still sends plain events. [A later measurement](refill.md#whole-packs-would-not-pay) showed that whole packs would not make it faster.

## The numbers

These are counts from `BenchmarkTarget`, in which each shard is replaced by its own snapshot before the 45 measured days. "In the tree" is the same commit with staged runs switched off by hand.

    go test ./internal/storage/store -run '^$' -bench 'Target$' -benchtime 31250x -aged.shards 12 -aged.segment 4000000 -target.checkpoint 0.1 -target.refill

| | No refill | In the tree | Staged runs |
|---|--:|--:|--:|
| Bytes written a write, in all | 293 | 459 | 291 |
| Of those, by purges of the tree | 4 | 186 | 18 |
| Bytes that markings read, a write | 13 | 1,198 | 118 |
| Kept a parcel | 5,512 | 5,626 | 5,680 |
| Reads for the history of any parcel | 2.6 | 2.1 | 2.8 |

The shards here have only 16 MB, so by estimate a fifteenth of their events stay in the tree. That is why purges and markings still cost something.
It probably also keeps the heads there from [carrying their pointers](coded-tables.md), which would explain the last row.

Three real nodes passed `waybill drill --shards 2 --rate 8000 --duration 170s --faults empty-disk,kill,flipped-disk,truncated-disk --seed 71` in format 9.
The two that had been refilled ended with 84 and 106 MB of events in staged runs. Each had only two such files, so real nodes have not yet sorted a snapshot into several ranges.

## What went wrong on the way

A draft did not yet leave staged runs out of the merges of runs, so a later snapshot's files could overlap a merged run. The model test passed that draft. The simulator found a pointer without events on its sixteenth seed.

## What is left

- Events that format 8 left in the tree still stay there until they expire, or until their shard is moved.
- A shard's files of one range are not joined with those of other shards, so a store has about ten more files for each shard that came with over 40 MB.
