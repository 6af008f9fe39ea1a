# The shared log

A node holds up to 2,000 Raft logs, and can't afford a sync for each, so they share one file. We compared keeping it in Pebble with plain files, and then eight ways of writing those.
We chose plain files, reused and written with direct I/O. An entry costs 1 µs of CPU there against 7 to 9 in Pebble, and a sync of 60 kB costs 54 µs against 140 for a plain append.

## The problem

All of a node's shards write to one log, so that one sync serves them all. A
node syncs 200 to 1,000 times a second, at up to 60 MB/s. On the target machines
a 4 KiB append with its sync took 570 µs of CPU. At 1,000 a second that is more
than half a core, before any real work.

Recovery has a second duty. Peers compare the log's end with what the node once
announced, so the log must never come back shorter after a plain crash, and must
never hide a loss.

## Why our own files

From the measurements made before the design (entries of 166 B, 200 to a sync):

| Log | CPU for an entry |
|---|---|
| Pebble, a key for each entry | 7.3 to 8.8 µs |
| a file written through Pebble's `record` package | 1.4 µs |
| a plain file with checksums | 1.0 µs |

On three replicas Pebble would take about half of the 48 µs that a write may
cost in all. `record` is cheap enough, but it splits records at 32 KiB blocks
and puts headers between the pieces. We want byte `i` of a record at
`position+i`, to read back one entry of a large record with one read.

## How to write

`BenchmarkSync` appends one record and syncs, 1,000 times. Commit 521f276 has all
eight ways; the table gives medians of three runs of

    go test ./internal/storage/wal -run '^$' -bench Sync -benchtime 1000x -cpu 2

on a virtual disk with ext4 and no journal. Each cell is µs of CPU / µs of
median latency. *Zeros ahead* fills a write that grows the file up to 256 KiB,
so that the next few overwrite.

| Way | 2 kB | 60 kB | 300 kB |
|---|---|---|---|
| append | 71 / 170 | 140 / 252 | 260 / 443 |
| fallocate | 76 / 178 | 132 / 253 | 258 / 448 |
| zeros ahead | 40 / 100 | 97 / 118 | 266 / 450 |
| recycled | 45 / 86 | 71 / 130 | 169 / 286 |
| append, direct | 56 / 123 | 78 / 169 | 140 / 309 |
| fallocate, direct | 54 / 124 | 76 / 168 | 155 / 362 |
| **zeros ahead, direct** | 39 / 89 | 65 / 113 | 142 / 318 |
| **recycled, direct** | 41 / 82 | 54 / 117 | 114 / 251 |

The same with `TMPDIR` on a journaled ext4 in a loop device. The machine was
busier, and the loop device adds its own delay, so compare only within the table.

| Way | 2 kB | 60 kB | 300 kB |
|---|---|---|---|
| append | 158 / 654 | 284 / 922 | 475 / 1,154 |
| fallocate | 149 / 633 | 269 / 796 | 428 / 1,160 |
| zeros ahead | 95 / 348 | 184 / 422 | 460 / 1,207 |
| recycled | 122 / 346 | 125 / 407 | 275 / 779 |
| append, direct | 209 / 782 | 217 / 665 | 363 / 1,142 |
| fallocate, direct | 212 / 775 | 250 / 778 | 330 / 1,156 |
| **zeros ahead, direct** | 116 / 322 | 137 / 414 | 366 / 1,216 |
| **recycled, direct** | 141 / 323 | 121 / 377 | 209 / 677 |

We keep recycled files and direct I/O, with zeros ahead of writes of up to
64 KiB while a file is still new. That about halves the cost of appending, at
60 kB and above. `fallocate` gains nothing: the first write to an allocated block
still changes metadata. Filling whole segments with zeros beforehand was not
tried, because a new node would write 64 MiB or more before it served.

None of this was measured on the target machines. How much of their 570 µs is
metadata, and how much the flush itself, is not known.

**What direct I/O costs.** Nothing written is in the page cache. We expected the
kernel's readahead to hide that from a replica that catches up. It does for
neighbouring records (0.4 µs a read), but one shard's entries lie far apart, and
reading one record in 64 took 45 µs each. `ReadAt` now fetches the 256 KiB around
a read, which brings that to 11 µs (`-bench ReadAt -benchtime 20000x`; 95ea962
is the commit without it). A read can still wait for the disk.

## Moving to the next file

Segments are named by number, not by position, so `DropBefore` can give a
dropped file its next name and header, and sync both, ahead of time. Moving on
to it is then an open and the usual write and sync: 0.4 to 0.7 ms with 300 kB.
If no spare is ready, `Sync` makes one, and takes 2 to 2.7 ms in all. That happens
once a segment while the log grows by more than a segment between two drops.

`-bench SteadyState -benchtime 10000x` writes 1 GB/s while dropping: 121 to
128 µs of CPU a sync, p99 under 0.5 ms, worst 10 ms. When we traced the slowest
syncs, they were not the ones that changed files. The disk was shared, and
we did not find their cause.

`Open` takes 16 µs in memory and 1.2 ms on a new directory. With recycled
segments of 64 MiB it takes 85 ms, as it searches the last segment and the first
spare for batches (`-bench Open`).

## Torn or damaged

The last batch is now judged by a checksum in each sector: see [the end of the log](log-end.md).

The unit with a checksum is the batch that one `Sync` writes, not the record. So
`Append` only copies, and the rule is short: a batch is written only when the one
before is durable, hence a bad batch with any batch header after it is damage.
A bad *last* batch can't be told from a torn one. It is cut off, the end is lower
than what was announced, and the peers notice.

A checksum seeded by position is not enough against stale bytes. After a torn
write the same positions are used again, and the blocks of two torn writes can
add up to the first of them, long after it was declared lost. So each file has a
salt that changes whenever it is emptied, and after `Open` the log goes on in a
fresh segment. On a real disk the first salt is random, since records hold
clients' bytes and a client must not be able to plant a batch header.

Without a mark of the first segment, a lost oldest file would look like a
dropped one. The mark also makes the order in which removals reach the disk
irrelevant.

## Checking the tests

We broke the code in ten ways (each of seven syncs left out, no new salt, no
reset of spares, no search of the first spare). The tests caught nine. They
missed the directory's sync in `Open`, which now has a test of its own.

One test was wrong at first. It wrote the same record twice, tore both writes,
and required that nothing come back. But where the blocks that the second write
lost already held the same bytes, that write is whole, and replaying it is
right. The test now expects exactly that record in those cases, and also runs
with two different records, where nothing may come back.

Not tested: a sync that fails in a real kernel. The fake disk's failed sync
keeps its pages dirty, so nothing exercises the need to drop cached pages.
