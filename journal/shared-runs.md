# A cheaper encoder, with shared runs

**The encoder takes 39% less time, and the two logs with all coding about a quarter less, which is about 1 µs a write on three nodes. We aimed for 2 µs, and missed that.**
The decoder, the formats and the bytes on disk are unchanged. This page follows [The CPU of format 9](cpu-of-format-9.md#a-cheaper-encoder).

## The problem

These are the samples of 5c12b349 at 330,000 writes a second on 12 cores, in µs a write for three nodes. That run was in a backlog and took 26.3 µs in all. In a calm one, `compact` had 2.9 µs and not 2.0.

| | µs | What one replica does with a write's bytes |
|---|--:|---|
| Coding entries for both logs | 1.25 | Parses their lengths, and checks them against a template. Only entries that cross a checkpoint are coded twice. |
| The rest of `raftlog` | 0.6 | Copies and checksums the plain entry once. Copies the coding to the chunk, behind the record's header, and into the shared log. |
| The shared log's syncs | 0.4 | Hashes the batch, copies it into sectors, and checksums those. The kernel has 0.27 of this. |
| The long log | 0.65 | Copies the coding to the tape, reads the tape twice, searches for the texts, and checksums the body with and without them. |
| Coding for the store's tables | 0.6 | Codes heads and answers, and looks up clients again. |
| Writing tables and volumes, in the kernel | 0.25 | |

The standard load has about 350 shapes, since each pair of states has one for each length of its numbers. Their templates took 130 KB in each lane, and each was a chain of about ten runs, with two loops for every run.

## The design

A run now has a fixed size: 64 bytes with their masks, which are compared without a branch, and its holes. The client, the seq and the deadline come first in a shape and need no run.
So a usual write is two runs, one before its key and one after. Shapes share equal runs, and the standard load has about 150 of them, in 30 KB.
To compare 64 bytes at once, the encoder reads up to 72 beyond an entry. The shared log's chunks have that room, and any other entry is first copied.

## What each change gains

*The coder* is `BenchmarkCoding` on 8 MB of one node's entries, with both builds at the same time on one processor, by their CPU time. A build against itself differed by under 0.1%, and two builds of the same logic by up to 4%.
*Clusters* are two at once on the same four cores of a crowded machine, at a tenth of the standard load or less, sampled with `perf`. Their figures are µs a write.

| Change | Measured by | Before | After |
|---|---|--:|--:|
| Shared runs, varints without a loop, signatures with three more bytes, and XXH3 for names | Clusters: logging entries | 2.52 | 1.90 |
| A tape lists its records apart, so a checkpoint reads it once | Clusters: `tape.deal` | 0.13 | 0.02 |
| A loan's texts are fetched ahead of their search | Clusters: `bytes.Index` and the fetching | 0.13 | 0.05 |
| A record's header is put before its pieces in place | Not measured apart. It spares a buffer. | | |
| A run's repeats are checked apart from its values | The coder | | −1%, and −4% for heads and answers |
| Lengths are read inline | The coder, in two steps | | −5% and −4% |
| Times have a signature of their own | The coder | | 0%, and −7% under the aged load |
| **All** | The coder: entries of the standard and the aged load | | **−39%, −33%** |
| | The coder: their heads and answers | | −17%, −23% |
| **All but the last** | Clusters: both logs and all coding, as a share of the rest of the node | 14.9% | 11.5% |

One pair ran at full size on a quiet machine, at 330,000 writes a second. It had only the first two changes and the header's, and also two changes to the store that call the coder.
Package `compact` went from 2.77 to 2.16 µs, and `longlog` from 0.78 to 0.60. The later changes have no figure at that size.

A coded write took 109.3 bytes against 109.0, and 123.4 in both builds under the aged load, which the design was not made for. The signature of times was found with that load.
A dictionary costs more to begin: one of only 112 writes took 11 µs more for entries, and 18 µs more for heads and answers.

## What lost

| Idea | Result |
|---|---|
| **A plain shared log, with the long log coded in bulk at the checkpoint.** Format 9 reads that, and it takes only `Batch.Compact = false`. | Clusters on a real disk: 6.31 µs against 6.13, and 528 bytes a write against 359. Logging fell from 1.74 to 0.42. But the long log rose from 0.66 to 1.94, as its tape is twice as large, and syncs by 0.27. So warm tables gain no more than the copies cost. Both generators fell behind alike. |
| A hash and a comparison of our own for names of 16 to 32 bytes | The coder: +1% |
| A shorter path for the rest of a key | The coder: no change |
| Reading the tables ahead from 12 writes on, in place of 48 | One node of three: 2.09 µs for logging against 2.16, which is noise. A node that never read them ahead took 2.63. |
| Reading only the first 64 runs and 12 KiB of names ahead | One node of three: 2.08 against 2.02 and 2.19 |
| Fetching each log's place ahead in `Batch.Flush` | 0.22 and 0.17 against 0.22 |
| A tape that knows each entry's size, and fetches no more ([the patch](runs/tape-extents.patch)) | The checkpoint's part: 0.71 and 0.70 against 0.72 |

These were not built.

- **The owner sends its coding.** Followers now spend about 0.6 to 0.9 µs on coding, and would have to decode or be sent both forms. That leaves too little for a new format.
- **Direct writes.** Both logs already write directly, from buffers and files that they use again. Only the store's tables go through the kernel's cache, for under 0.25 µs, and merges read them from there.
- **`O_DSYNC` in place of a write and a sync.** The disks that we have report no forced writes (`queue/fua` is 0), so the kernel would send the same two requests.
- **Vector instructions.** One masked comparison and one compression of bytes would replace a run's loops, but need assembly and a second version for other processors.

## What stands in the way

In the small clusters, no function of these packages now has more than about 0.35 µs. Looking up clients is the largest part, at about 0.4 µs with the store's share, and most of that is three loads that miss the cache.
The rest is one parse, one checksum of the plain entry and three of its coding, and seven copies, at 0.03 to 0.1 µs each. Larger rounds would make the tables warmer and the syncs fewer, which no change here can.

## How it is tested

`template_test.go` changes every byte of shapes that need several runs, gives deadlines of every length, fills the templates' room, and cuts entries whose spare capacity has the bytes that the shape expects.
Six checks were removed by hand, and five of those failed a test. The sixth, that a run ends within the entry, is implied by the checks that follow it.
