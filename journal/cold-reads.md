# Cold reads

A parcel's record is cold at nearly every write, so its owner must read the disk. In 1.1.0 such a write cost 140 µs of CPU
on a disk that takes 1 ms, against 9 µs with its record in memory. That capped a node at 16,000 a second. Each read had
a thread, and 256 threads did no better than 32. From 50 million keys on the filters no longer fitted, and new keys were read too.

## Many reads in flight

`bench/cold-reads` reads 2,500 bytes at random from a file of 1.5 GB, with 128 in flight, on two cores and in a control group of 64 MiB.
The machine was shared, so trust the CPU time and not the rates. Each cell has two runs.

| µs of CPU a read | The machine's disk | [The slow disk](aged-load.md#the-slow-disk) | 12,000 bytes, on either |
|---|--:|--:|--:|
| A thread for each | 23, 30 | 34, 38 | |
| Announced in batches of 32 with `fadvise`, and then read | 14, 17 | 19, 20 | 31, 34 |
| **Linux's AIO, past the kernel's cache, in batches of 32** | 8, 8 | 11, 8 | 11, 8 |
| The same in batches of 8 | 11 | 14 | |
| `fio`, with AIO and whole pages | 4.4 | 4.8 | |
| `fio`, with io_uring | 3.3 | 5.0 | |

We had hoped that announcing would do, as it is one call. But the kernel's cache costs about 6 µs for each page that it takes in
and later throws out, and a history's packs are several pages. io_uring gains at most 1 µs on AIO, and containers refuse it by default.

So cold packs are read with AIO. Announcing stays for all that AIO can't do, and every error comes from that plain way, where the
node tells a bad sector from a disk that is away. Each wait for AIO counts as a read that may have hung.

**The kernel's cache is still worth having**, for a young store and for a history that many follow. So each pack is first looked for there, with
`cachestat`, which costs 2 µs. One that is missing is read past the cache, unless it was also missing a short while ago.
`RWF_NOWAIT` would start the very read that we want to avoid, and `mincore` needs a mapping of every file. We built no cache of our own.

Scans pass the cache by too, with one window read ahead. That took a scan from 1.0 ns of CPU a byte to 0.42.

## Batches without a second copy of each look-up

A head may be a patch that needs an older one, a history lies in several segments, and an old id may take two steps. A batched form of each
would have been a state machine beside the plain code. Instead each look-up runs as a coroutine, and yields where it wants packs.
Once all have, one system call reads for them. Follow-ups and stale reads were then batched with no change of their own.
A batch ends with its slowest member, so heads, pages and scans never share one.

## Filters and indexes

A key is tried in about twenty tables, so each filter must err seldom. The old Bloom filters took 4 to 8 bytes a key for one error in 2,000.
A binary fuse filter takes 2.3 for one in 65,536, and 60 ns a key to build. The oldest table of a range has most of the keys, and only a new key can
pass its filter in vain. It gets half the bits. With their indexes, 14 million keys took 26 MB, and 20 million took 40.

- Trying twenty filters that the processor has not cached takes 1.3 µs. **Prefetching them gained nothing**, and we took it out.
- With a budget of 16 MiB for a need of 21, a node gave up some filters, said so, and made 0.63 reads a write with no wrong answer.
- **Completion records have no filters.** We had planned them by client and shard, but such pairs seldom repeat. That would be 2 bytes for each write of seven days,
  or 40 GB on one of the target's nodes. A seq is a time, so an id that is there costs one read, in the segment of its time. An absent one must still be
  shown not to be superseded. That reads each later segment until the client turns up, but 16 or more at once.

## What stood in the way next

All runs here are single ones of `waybill bench --aged`, on one node, on a machine that had more work than cores. Trust the counts.

**Admission.** With cheap reads, a node on three cores still fell to 9,000 writes a second of 35,000, and used two thirds of one core.
We first blamed the merges, but it also happened with none running. Each read of a history was charged 576 KiB, for the largest page that it could return. A cold one
holds that for three rounds, and 44 of them filled what a budget of 512 MiB allows. Writes then queued, the node called itself overloaded, and so
let 25 ms pass between rounds. That made each history hold its charge for longer still.

Now a history is first charged 24 KiB, and is admitted again if its page proves larger. And rounds do not wait while memory is what admission lacks.
The same run then carried all 35,000. The two changes were not measured apart. The price is that a page of a few very large events is read twice.

**Wide packs of events.** With three reads to a write, and packs of 16 KiB, the disk gave 49 KB for each write, and the slow disk could not keep up.
A pack now ends at 4 KiB once it has ten records, which keeps its index under a byte for each. That made it 24 KB.

**Times to live.** A write with one was not [plain](../api/plain.go), so it was decoded into objects. That was 37% of a node's garbage, and 5% of its CPU.

**Small budgets.** At 30,000 writes a second about 130 MB of the heap is live. With `--memory 384MiB` the collector then took 40% of the CPU, and with 256 MiB more.
A run that shrinks memory that far measures the collector, and not the store.

**Heads that are not cold.** They are a twentieth of this load's bytes. So with five times as much data as memory, the kernel cached nearly all of them, and a write made 0.12 reads.
Use `--bare` and many parcels to see the rest.

## Against the roofline

With 14 million bare parcels, a write made 0.69 reads, which is [the least for writes alone](aged-load.md#the-roofline).
The clients' reads would add 0.06, and the caches saved about as much. With 20 million, at 39,000 a second, six seconds gave the profile below.
That run did not end, as we had given its control group less than `--memory`.

| µs of CPU a write, on the owner | Measured | The least |
|---|--:|--:|
| The kernel, for the reads and `cachestat` | 9 | 3, by `fio` |
| Filters | 3.5 | 1 |
| The index, the checksum, decompression and the search in the pack | 5 | about 2 |
| The tapes' index, histories, and the rest of the look-ups | 4.5 | |
| Merges | 3.5 | |
| All else, which a young store pays too | 21.5 | |
| **In all** | **47** | |

So being cold costs a write 22 µs, where the target leaves 57. Each of two followers adds its own merges, and reads nothing for a write.

Three nodes with one core each and 10 million bare parcels carried 20,000 writes a second on the machine's own disk, at a p99 of 71 ms and 77 µs a write in all.
But each node reads only the third of the heads that it owns, and the kernel had most of those: a write made 0.13 reads.

On slow disks, at a light load, histories of up to ten events that were written in ten passes took 3.4 ms at the median, and 19 at the p99.
One of that run's three nodes was down, and all shared four cores with the disks and the load.

**Not measured here:** three nodes on twelve cores at the target's rates, and any store above 20 million keys.
