# Where the processor time of a write goes in format 9

1.3.0 took about a tenth more processor time for a write than 1.1.0, and format 9 began by taking more still. This page finds both causes, says what made the coding cheaper, and counts what a shard's entry costs.
**The cost of an entry was measured but not removed**, and a write is still about three times its floor.

## Why 1.3.0 costs more than 1.1.0

Three compressors take 3.7 µs, which is more than the whole difference. The two versions ran in turn on a machine of 32 cores, with the data on its disk:

    AFTER=14 SPAN=15 bench/profile bin/waybill --rate 270000 --duration 30s --server-cpus 0-11 --load-cpus 12-31

| µs a write | 1.1.0 (50b458a6) | 1.3.0 (aca921a3) | Change |
|---|--:|--:|--:|
| **Whole runs** | 31.5, 30.8, 30.9 | 34.4, 33.7, 34.1 | +3.2 |
| Compressing the shared log | 0 | 1.3 | +1.3 |
| The long log, of which 1.2 is compression | 0 | 1.6 | +1.6 |
| The store and its tables, of which 1.2 is compression in 1.3.0 | 4.1 | 5.2 | +1.1 |
| The rest: the engine, and decoding requests | 10.2 | 10.8 | +0.6 |
| Clients' sockets and the port | 11.9 | 11.6 | −0.3 |
| The scheduler, files and links | 5.0 | 4.1 | −0.9 |

The rows below the first are from the samples of the third pair, which add up to 31.2 and 34.6. The host withheld 37 and 22 s of processor time in the first pair, and under 3 s in the others. No run had a wrong answer.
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

On real nodes at 400,000 writes a second, with **the data in memory**, package `compact` took 2.90, 2.95 and 2.86 µs against 3.93, 3.84 and 3.75.
A whole write took 26.0, 26.3 and 25.4 µs against 26.7, 27.0 and 26.2. Those runs also had [the changes to collections](collections.md#at-the-peak), and that page has the command and the waits.
The profile that guides the compiler was older than all of this code.

## Where each microsecond goes

[The peak](the-peak.md#where-each-microsecond-goes) has the current figures. These are the samples of the second of those runs, by package, for three nodes. The floors are [the roofline's](roofline.md#where-a-write-goes-now), for 500,000 a second.
The data was in memory, so syncs cost less than on a disk, and a run of 30 s makes few merges.

| | µs a write | Floor | Its largest parts |
|---|--:|--:|---|
| Clients' packets, in the kernel | 6.3 | 5.3 | Sending replies |
| The port's own code, and decoding requests | 3.1 | 0.5 | `server` 1.8, `api` 0.8 |
| Deciding and replicating | 7.2 | 1.1 | `owner` 1.5, `core` 1.3, `shard` 1.1, `raftlog` 0.9, `record` 0.7 |
| The compact coding, for logs and tables | 3.0 | none given | Matching templates 1.2, looking up names 0.8 |
| Checkpoints, merges and the long log, without that coding | 5.5 | 0.9 | `store` 4.3, `table` 0.6, `longlog` 0.5 |
| Files, syncs, links and the scheduler | 1.7 | 0.6 | Files 0.6, links 0.5 |
| Huge pages and the collector | 0.2 | 0 | |
| **In all** | **27.0** | **8.4** | |

At 460,000 writes a second, 12 cores have 26 µs for a write. If a fifth of that must stay unused for a p99 of 50 ms, about 5 µs must still go.
Only the kernel's part is near its floor. Outside the kernel and the encoder, no function has more than 0.5 µs. The store does the same work on each of three replicas, and is the largest part that a new design could remove.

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
