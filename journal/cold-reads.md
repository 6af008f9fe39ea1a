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
