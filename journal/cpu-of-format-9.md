# Where the processor time of a write goes in format 9

1.3.0 took about a tenth more processor time for a write than 1.1.0, and format 9 began by taking more still. This page finds both causes, says what made the coding cheaper, and counts what a shard's entry costs.
**The cost of an entry was measured but not removed**, and a write is still about three times its floor.

## Why 1.3.0 costs more than 1.1.0

All of the difference is compression. The two versions ran in turn on a machine of 32 cores, with the data on its disk:

    AFTER=14 SPAN=15 bench/profile bin/waybill --rate 270000 --duration 30s --server-cpus 0-11 --load-cpus 12-31

| µs a write | 1.1.0 (50b458a6) | 1.3.0 (aca921a3) | Change |
|---|--:|--:|--:|
| **Whole runs** | 31.5, 30.8, 30.9 | 34.4, 33.7, 34.1 | +3.2 |
| Compressing the shared log | 0 | 1.3 | +1.3 |
| The long log, of which 1.2 is compression | 0 | 1.6 | +1.6 |
| The store and its tables, of which 1.2 is compression in 1.3.0 | 4.1 | 5.2 | +1.1 |
| The rest of the engine | 8.7 | 8.9 | +0.2 |
| Clients' sockets and the port | 11.9 | 11.6 | −0.3 |
| The scheduler, files and links | 4.6 | 3.8 | −0.8 |

The rows below the first are from the third pair. The host withheld 37 and 22 s of processor time in the first pair, and under 3 s in the others. No run had a wrong answer.
[Compression was chosen](disk-bytes.md) because the disk was the limit. Format 9 replaces it with [the compact coding](compact-coding.md), which then became the largest part of a write outside the kernel, at 4.4 µs.

## A cheaper encoder

The encoder walked each write to find its holes, built the shape, hashed the shape and looked it up. The standard load has about 120 shapes, and 20 of them cover three quarters of its writes.
So the encoder now guesses the shape from a few lengths, and only checks the bytes against it (`compact/guess.go`). A guess is accepted only if the decoder would give back the same bytes, and the stored coding is unchanged.

Each pair ran side by side on a crowded machine, under `perf`. The program was `BenchmarkRounds/peak-in-turns` of `engine/core`, set to format 9. Figures are µs a write in package `compact`, for three replicas. Compare them only within a row.

| Change | In the rounds | In checkpoints | Verdict |
|---|---|---|---|
| Guess the shape, and interpret it step by step | 2.37 to 1.91 | 0.69 to 0.58 | Kept, and then replaced by the next |
| Lay the shape out as masked words and holes (`compact/template.go`), and prefetch the clients' names before a large record | 1.51 to 1.06, and 0.1 more in prefetching | 0.50 to 0.45 | Kept |
| The same, while parts under eight bytes could match no template | 1.39 to 0.90 | 0.45 to 0.67 | Each such part built a template in vain. Parts are now padded. |
| Prefetch the templates too | 1.45 to 1.46 | the same | Lost |

**We had expected the first step to halve the encoder.** In the package's own benchmark it gained nothing that we could measure, as interpreting a shape takes about as many branches as building one.
On a real node much of what remains is waiting for memory, since each of eight lanes has its own dictionary and templates.

## What an entry costs

The same benchmark ran side by side with 2,000 shards and with 200, on the same 50,000 keys of each kind. A lap then brings a shard about 2 writes, or about 22.

| µs a write, for three replicas | 2,000 shards | 200 shards | Difference |
|---|--:|--:|--:|
| Prefetching, which is the wait for the shards' memory | 0.86 | 0.34 | 0.52 |
| `shard` and `consensus` | 0.61 | 0.19 | 0.42 |
| `raftlog`: headers, places and checksums | 0.36 | 0.14 | 0.22 |
| `compact` | 1.17 | 0.95 | 0.22 |
| `core`: dispatching and flushing | 0.38 | 0.18 | 0.20 |
| `owner` and `once` | 0.74 | 0.57 | 0.17 |
| `wire`: all coding of messages | 0.16 | 0.04 | 0.12 |
| The rest | 1.15 | 1.05 | 0.10 |
| **The rounds** | **5.43** | **3.46** | **1.97** |
| Checkpoints | 2.14 | 2.09 | 0.05 |

The difference is spread over about 45 functions, and the largest has 0.14 µs. We tried two ways to remove some of it, and rejected two more by this table.

- **Fewer copies of structs.** On real nodes, 0.54 µs a write fell on loads that copy a struct which was just written. We removed the largest of those copies, and the rounds took 8.93 µs against 8.83.
  The waits moved to the next instruction that needed the stores: `record` fell by 0.11 µs, and `owner` rose by 0.15. [The patch](runs/copies-and-prefetches.patch) applies to the parent of 72032cb9.
- **Four lanes in place of eight**, as a node of four cores has, took the rounds from 7.99 to 7.57 µs. That benchmark runs on one thread. A real round would be shared out less evenly, and [an earlier trial](threads.md#fewer-threads) on real nodes found no gain. We left it.
- **Shorter codings of appends and acknowledgements** could save only a part of 0.12 µs, for a second format. They were not built.
- **Times and the highest seq in an entry's header** would spare followers one parse of each write, which is about 0.2 µs. That needs a new format of entries, and was not built.

**Raft groups of several shards would therefore still save about 2 µs a write, or 7 to 8%**, and more if entries have fewer than two writes, as they do while shards take no turns.
That agrees with the 3 to 9% that their prototype saved. We did not run that prototype again, and have no new figure for their effect on the p99.
