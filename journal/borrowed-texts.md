# The long log borrows its texts

**In format 9 the long log writes 42 bytes a write in place of 114, and the shared log 120 in place of 128. Each entry is coded once for both logs, and a write takes 5% less processor time.**

## The problem

[The compact coding](compact-coding.md) left about 110 bytes of an entry, and 75 of those are the text of events. A replica wrote each text
three times: to the shared log, to the long log, and to [an event file](event-files.md). The last two were written by the same checkpoint, at the same moment.
Both logs also coded each entry for themselves. In a profile at 380,000 writes a second, package `compact` took 4.4 of a write's 31 µs, and half of that was the second coding.

## The design

**A block has each text's offset in the checkpoint's event file, and a hard link keeps that file for as long as the volume.**

1. After each shard, the checkpoint gives the long log a *loan*: the shard's texts in the order of the log, each with its offset (`store/lend.go`).
2. The long log searches the shard's coded entries for those texts, and writes the blocks without them (`longlog/borrow.go`).
3. Once the event file is synced, the long log links it as `0-17.texts` beside `0-17.vol`, and saves its manifest. Only then does the store commit.
4. A reader reads the span of the file that has a block's texts, puts them back, and checks the sum of the whole body.

Both sides find the texts by searching for their bytes, so neither knows the other's coding. The store's packs got a new coding in the same hour, and the long log needed no change.
A text that is not in the loan stays in the block, as when its record was erased before the checkpoint.

The store promises two things: it does not compress a file that it lends, and it never patches one. Erasures then need no further rule.
The store deletes its own name for the file whenever it likes. The long log's name goes with the volume after `keep-log`, which is when the block's own copy of the text went before.

**The shared log codes an entry as it is logged, and keeps the coding in memory behind the entry.** When the entry is applied, the long log's tape takes those bytes.
A lane's dictionary already ran from one checkpoint to the next, so a volume simply stores its lanes' dictionaries. An entry that was logged before a checkpoint and is applied after it is coded again.

**An entry that follows its log's last one has two bytes of framing**, for its shard and the commit index's lag. Recovery works out the term, the vote and the index.

**A large batch of the shared log is padded to the end of its block.** A sync used to write again the last block of the sync before, so it wasted half a block at each end. It now wastes only one half.

## The numbers

Three pairs ran in turn on a quiet machine of 32 cores, on its disk, with a release build. The first of each pair was the same commit with all of this page switched off by hand.
The bytes are for one replica, in the second half of the run. No run had a wrong answer.

    WAYBILL_FIXED_DELAY=27ms WAYBILL_DRAFT_FORMAT=9 bench/trial 330000 40s

| | Off | On |
|---|--:|--:|
| The long log, bytes a write | 114, 114, 113 | 42, 42, 42 |
| The shared log | 128, 128, 128 | 120, 120, 120 |
| Checkpoints | 125, 125, 125 | 125, 125, 125 |
| All that the kernel counted | 376, 377, 376 | 299, 294, 300 |
| CPU a write, µs | 30.9, 30.6, 30.2 | 28.5, 29.2, 29.7 |
| p99, ms | 103, 74, 102 | 59, 58, 62 |

A run this short has few merges, so its total is no steady state.

### What each change gains by itself

These are single runs on a crowded machine, so only their bytes count. The processor time of each change was not measured apart.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Borrowed texts, while the long log still coded for itself | The long log at 20,000 writes a second | 113 | 42 |
| Padding | The shared log at 40,000 a second, after its first 65 s | 149 | 137 |
| Two bytes of framing | The shared log without its waste. The two runs had other rates and shards. | 136 to 142 | 111 |
| No S2 on a busy node's coded checkpoints | The pairs above | 125 | 125 |

Framing and padding matter less at the peak, where an entry has several writes and a sync has hundreds.

### What readers pay

Release 1.3.0 and format 9 ran in turn on four cores of a crowded machine, with a million writes in the long logs. By the medians no reader is more than a quarter slower.

    RATE=25000 MEMORY=1GiB SERVER_CPUS=8-9 LOAD_CPUS=10-11 WAYBILL_DRAFT_FORMAT=9 bench/log-readers ./waybill bin/changes

| | 1.3.0 | Format 9 |
|---|--:|--:|
| All changes, thousands a second | 434, 559, 616 | 486, 522, 459 |
| The nodes' CPU for each, µs | 2.5, 2.2, 1.9 | 2.7, 2.4, 2.8 |
| Bytes read for each | 220, 219, 202 | 174, 171, 173 |
| A backup that was 40 s behind caught up in, s | 4.7, 2.7, 2.8 | 3.9, 3.4, 3.5 |
| The nodes' CPU for each write, µs | 3.2, 2.5, 3.0 | 3.5, 3.1, 3.3 |
| A node that was away for 40 s caught up in, s | 6.4 | 5.6 |

The last row is one pair of `RATE=15000 FILL=5 AWAY=40 MEMORY=768MiB bench/catch-up`.

Three earlier pairs were worse for format 9. The changes came at 541, 501 and 306 thousand a second against 543, 254 and 235, and the backup took 2.8, 3.0 and 3.6 s against 3.3, 5.6 and 8.1.
The simulator ran on the same cores during the last of those runs. We can only suppose that other work spoilt the one before, as the consumer's own CPU rose too. So these figures should be taken again on a quiet machine.

The long log by itself takes up to 1.8 times the processor time to read, as it must decode. This is one run of `go test ./internal/storage/longlog -run none -bench Volumes -benchtime 1x`, from a cold cache.

| ns of CPU an entry | Plain | Coded, with borrowed texts |
|---|--:|--:|
| One shard | 1,270 | 1,340 |
| 200 shards, each by itself, as for copies | 530 | 680 |
| A twelfth of the shards together | 330 | 600 |
| All shards together | 320 | 570 |

The second row took 1,280 ns at first. Half of that went to building a dictionary name by name for each volume and shard. A dictionary is now read in place.

A cold block takes two reads, one after the other. [A prototype](runs/announce-texts.patch) asks for the texts before it reads the block. In two pairs on a crowded machine,
it took one shard from 117,000–209,000 entries a second to 292,000–313,000, but all shards from 1.3–1.4 million to 0.8–0.9. It probably defeats the kernel's own reading ahead, so we left it out.
On a disk with slow reads it may be worth having for copies alone.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a reader find a text? | By its offset, which takes under 3 bytes. | By the record's key and position, as the first design had it. That needs no offsets, but the long log would have to read the store's tables with their indexes and slots, in every coding that they ever had. |
| Who keeps the file? | A hard link. | The store, by a second list of files in its manifest. The store would then need the long log's clock and its rules for room. |
| Which side borrows? | The long log. | The store. A history would then take more reads, and damage to a volume would cost shards and not just a gap. |
| What if a shard has several blocks? | Each reads the span of its texts. A loan covers only the first 512 KiB of a shard, which bounds that span. | Keeping all texts of such a shard. A shard with one busy counter has many blocks and few texts. |
| How is a sync's waste cut? | Padding. | Writing sectors of 512 bytes. The kernel would count fewer bytes, but a disk with pages of 4 KiB writes as much, and must first read. |

None of these was built.

## What went wrong on the way

- **A replay's pace counted coded bytes.** It is six times the load, or twice on an overloaded node. The load was taken from the shared log's growth, while a replay pays in plain bytes.
  In format 9 that would have halved the pace, and an overloaded node's replay would hardly have gained on the load. Both now count plain bytes. We found this by reading, and no test shows it.
- **The first busy checkpoint after a quiet one borrowed nothing**, as each went by the loans of the one before. A run of 40 s showed 72 bytes a write. A small checkpoint now leaves that verdict as it was.
- **Padding seemed to gain nothing** in a run of 40 s: 422 bytes against 433. A new file of the shared log is zeroed ahead of its small writes, and padding uses up files sooner.
- **The log's end first moved with the padding.** The engine would have taken that for new records, and asked for another sync. The padding now lies beyond the end.
- The test of erasure found [an older bug](bugs/crash-brings-back-old-volumes.md).

## What was left as it is

- **The zeroing of new files.** It spares each small sync a commit of the file system's journal. A file is zeroed once and then used again, so the cost is a few hundred megabytes after each renewal, which comes once a day.
  In a run of 45 s it was 220 of the shared log's 562 MB. Measure after the shared log has written about 400 MB.
- **Checkpoints by size count the shared log's coded bytes.** That now bounds the long log's tape exactly, as the tape is coded too. The store's buffer counts plain writes, and so bounds what a recovery applies again.

## How it was tested

- `TestErasedTextsStayInTheLongLogForItsTimeAndNoLongerWhereverItCrashes` runs the real store and long log on one disk. It cuts the power before each write of two checkpoints, a purge and a trimming.
  It searches both raw and decoded, and first shows that the search finds the texts. After the purge the long log still has every entry, and after `keep-log` no file has an erased text.
- `TestAFollowerAConsumerAndABackupGetBorrowedTextsThatWereErased` does that for the three readers on real nodes.
- The simulator's seeds of the real store borrow in format 9. 4,000 fresh ones passed, and 5,500 of other families. Of all these, 6,800 ran in format 9 and 2,700 upgraded to it.
- A drill of 70 s in format 9 kept every promise through 11 kills, losses of power and damaged files. So did the drill of the upgrade from 1.3.0.
- Six lines were broken by hand. Five failed a test at once. The sixth showed that a test's two dictionaries were equal by chance, and it now fails too.

## What is left

1. **A node with few, busy shards borrows nothing.** A checkpoint borrows only if at least half of the last one's file could be borrowed, since the whole file is kept. With loans of 512 KiB that takes about 200 shards at the largest checkpoints.
   Events whose texts are under about 15 bytes are not borrowed either. Both limits are estimates.
2. **A volume that came with a copy has its own texts**, and copies are sent plain.
3. **The first volume after a start is coded twice**, as the lanes' dictionaries begin at a checkpoint.
4. `status` counts a lent file for both the store and the long log, until the store has merged it.
