# Cheaper merges, and a checkpoint that can catch up

Over five minutes the store's merges cost more than its checkpoints, and grew as the run went on. A checkpoint was also one goroutine, which set a ceiling on a node's writes.
**Merges now take two fifths of their time, checkpoints about an eighth less, and a checkpoint that lags can go twice as fast.** No format has changed. A checkpoint still costs over four times its floor.

## How it was measured

The store's own benchmarks have made-up heads, and `Stages` runs in format 8. So we recorded what one real node applied under an eleventh of the standard load, and replayed that eleven times side by side into one store.
That gives the 2,000 shards, the 330,000 writes a second and the sizes of a node with 2 GiB, but not the long log. [The patch](runs/replay-the-store.patch) has both halves.

    waybill bench --nodes 1 --replicas 1 --rate 30000 --shards 182 --counters 9000 --duration 300s
    DUMP=file SECS=290 go test ./internal/storage/store -run 'TestReplay$'

Two builds ran at the same time on a crowded machine, once each. Two runs of one build differed by up to 7%. Figures are ns of processor time a write, for **one** replica.

| Up to second | 60 | 120 | 180 | 240 | 290 | In all |
|---|--:|--:|--:|--:|--:|--:|
| Before (5c12b349): checkpoints | 1,512 | 1,597 | 1,374 | 1,412 | 1,344 | 1,455 |
| Merges of the tree | 1,047 | 1,724 | 1,301 | 1,320 | 1,339 | 1,348 |
| Merges of completion records | 0 | 0 | **1,816** | 0 | 0 | 387 |
| After (d6088490): checkpoints | 1,337 | 1,394 | 1,398 | 1,229 | 1,224 | 1,323 |
| Merges of the tree | 525 | 870 | 710 | 643 | 619 | 678 |
| Merges of completion records | 0 | 0 | 0 | 1 | 7 | 1 |

So a write went from 3,190 to 2,002 ns, and its tables from 151 to 139 bytes. The replay does a merge all at once, where a node spreads it out.
On a quiet machine, in the first half minute of three real nodes, merges went from 1.32 to 0.52 µs a write and checkpoints from 5.52 to 4.66. That is one pair, and the second build also had a cheaper encoder and long log.
The scrub, which we had suspected of the growth, runs only after a start and then daily.

## What each change gains

| Change | Where | What it gains by itself |
|---|---|---|
| Items are coded as they are packed | `encode.go`, `pack.go` | 9% of a checkpoint. The replay's tables have the same sizes as before. |
| A merge moves heads without decoding them | `recode.go`, `compact/recode.go` | Half of the tree's merges, together with the row above |
| Completion records that expire soon are not merged | `chores.go` | The 387 ns above. It gains nothing where outcomes are kept for days. |
| Expired completion records are not read | `rewrite.go`, `garbage.go` | A segment that has expired takes about 5 ns a record. We did not time the old way alone; a merge took 650. |
| Smaller slices of filters, fewer copies, and decimal keys coded a word at a time | `table/filter.go`, `batch.go`, `key_coding.go` | 2% of a checkpoint together, in four pairs, which is within the noise. A filter takes 46 ns a key in place of 62, and 4% more memory. |
| A checkpoint yields after the long log has read a shard's texts, not before | `checkpoint.go` | 3.5% of a checkpoint, on one node of three, in one run |
| A checkpoint yields every millisecond, and not after a rest | `schedule.go` | The first half: 4.5% of a checkpoint, on one node of three. On a quiet machine the p99 was 50.1 ms against 51.3 at 420,000 a second, and 43.9 against 44.0 and 42.3 at 330,000. The second half was not timed. |
| A checkpoint that lags is shared out | `share.go` | 515 ns a write on the clock in place of 1,010, for a third more processor time |

Copies, refills, the scrub and format 8 take what they did, as far as `FollowPointers`, `Refill` and `Stages` can tell side by side.

## Coding directly

A writer built a plain pack, and the encoder parsed that again. [We had chosen so](coded-tables.md#the-options) to keep the coding in one place, and it still is: writers now hand the encoder one item at a time.
Sizes and weights still count plain bytes, which are now calculated, and a test compares them with the decoded packs. A checkpoint copies a text once before its pack ends, not three times, and the lender needs no search for it.

A merge decoded every head, and took each pointer through the machinery for cuts and overlaps. Now a cursor decodes only keys.
If all of a record's heads are whole, have numbered shapes and carry only pointers, the newest gets its shape's new number and its deadline's new distance, and the pointers are put in order.
Any other record takes the general path. `recode_test.go` merges random segments both ways and compares them.

## Completion records

At a peak, segments of them reach the limit of a merge's size after about 165 s, and the benchmark keeps outcomes for 225. So 54 million records were merged shortly before they expired.
A group now waits if it will have expired by the time that three times as many segments have come. If their seqs mislead, the count of segments ends the wait.
The price is up to three times as many filters, at about 1.2 bytes a record. If those don't fit, the store merges at once, as it did.

A segment was also decoded from end to end to find that nothing was left of it. Now only the slots that may keep something are read, so an idle shard costs only its own packs.

## A checkpoint that lags

At 400,000 writes a second a checkpoint needed 0.8 of a core. In a backlog it needed more than one and got under half, as it yielded every 0.3 ms. The node's buffers then filled, and it stopped taking calls with cores idle.

| Option | Verdict |
|---|---|
| A pipeline, which hands each shard from stage to stage | Not built. A shard is 0.2 ms of work, and on a busy node each hand-over would wait longer than that for a processor. |
| Two goroutines with half of the shards each | Not built. A checkpoint has one event file, which the long log borrows in order, and the tidier counts its segments. |
| **A goroutine for each table, from the shard at which the checkpoint lags** | Chosen. They share only the tape, and meet only at the end. Each parses the writes for itself, so this is only done when it is needed. |

The completion records go at a lag of 0.2 of the work. The heads go at 0.3, and from there each goroutine yields only every 2 ms. The event file and the long log stay together, and are the next ceiling.
The simulator shares checkpoints in `TestRealStoreSeedsWithSharedCheckpoints`, but one table after another. `share_test.go` does so on real threads from each shard on, and compares the tables with those of one goroutine.

## What lost

| Idea | Result |
|---|---|
| At a peak the top cell takes three times as many checkpoints ([the patch](runs/wider-top-cell.patch) applies to 25790336) | Merges took 428 ns against 580, and 391 with four times as many. But a look-up then asks up to 72 filters, which breaks the bound that `TestMergesWriteEvenlyAndKeepUp` sets. We did not time what that costs an old store. |
| A shard's entries are loaded in one sweep, in place of hints | 1,585 ns against 1,555 on one node of three, and 1,573 with both |

## What stands in the way

A checkpoint's profile is flat. Of about 1,130 ns in the replay, parsing and two sorts take 190, completion records 215, heads 205, events 220 and two filters 110. The kernel has 90 of those.
The hottest instructions are loads that miss the first cache, and the work for one shard touches about 250 KB.
One look-up of a write's client could replace three, which we estimate at 70 ns. Anything larger needs a format in which a checkpoint sorts and indexes less.
