# What replicating one write costs

Logging a write on three replicas, acknowledging it and applying it took 6.9 µs in the lanes, and 2.5 more in the log and the links, where the hardware asks for about 1 and 1.4.
We could change the protocol, to work [by the packet](by-the-packet.md#the-last-step-built), or keep plain Raft messages and make each visit touch less. We built both.
The new protocol saved at most 0.4 µs, and is gone. Touching less, with huge pages and fewer lanes besides, took the lanes' part to 3.2 µs.

## The count

For one write, over its three replicas. Lines are cache lines of shards' state and entries' bytes that are fetched, counted from the code.

| | Before | Now | The least |
|---|--:|--:|--:|
| Flushes of a whole replica, its router and its slot | 4 | 2, both at the owner | 2 |
| Lines for an append at a follower, twice | 35 | 13 | 7 |
| Lines for an acknowledgement, twice | 19 | 7 | 1 |
| Allocations | the owner's copy of the entry, four packets' share of 1 KB, and 80 bytes of regrown arrays on each replica | 16 bytes on each replica | none |
| Decodings of the entry in full | 3 | 3 | 2 |

With [the machine's prices](roofline.md), the floor is 0.5 µs for copying and checking 200 bytes, 0.2 for 24 overlapped misses, and 0.25 for about 1,500 instructions.
Syncs and packets between nodes are paid for by the round: 170 µs, or 1.4 a write at 300,000 a second with rounds 1 ms apart.

| µs a write, from profiles of three nodes on 12 cores | The lanes' part | The log | The links |
|---|--:|--:|--:|
| Before (1a447ef), 200,000 a second | 6.9 | 1.4 | 1.1 |
| After (5ff999a), 300,000 a second | 3.2 | 1.1 | 0.8 |

So the lanes' part ends at three times its floor, and the rest at one and a half. The lanes' part leaves out what the owner decides and what the store does.

The second row also has huge pages, fewer lanes and a higher rate. This page's changes up to cba4f4c were therefore put on 1a447ef alone, and timed in turn on an 8-core virtual machine:

    SERVER_CPUS=0-4 LOAD_CPUS=5-7 bench/trial 50000 15s --scanners 1300 --hubs 225

| | µs a write | p50, ms | p99, ms | A node's MiB |
|---|--:|--:|--:|--:|
| Before | 74.6, 78.8, 79.7 | 24, 29, 33 | 116, 105, 106 | 530 to 666 |
| After | 75.4, 74.4, 72.5 | 22, 22, 24 | 85, 86, 94 | 410 to 487 |

That is about 5% of the CPU, though the first pair went the other way. The generator ran 14 to 20 ms late at p99 in all six.

## What was changed

- **A follower applies as it appends** (6ed5e26, 0d2cb97). It used to be put on the list for a flush, which fetched the whole replica, its router and its part of admission, to find nothing to do there.
  It applies *before* it appends, as its log's last entry is then synced, and one comparison shows that.
- **Entries stay in the record that logged them** (4e2196d, `raftlog/chunk.go`). That copy is needed anyway. A follower's entries used to point into their packet, so packets could not be used again; now they are.
  The runtime's share fell from 6.4 to 5.0 µs in one pair of runs. The price is a rule: an entry's bytes are good only until it is applied. The simulator zeroes each packet after its round, and two planted bugs break the rule.
- **Places lie in pages** (d635166). Each log's array of its entries' places grew by copying, which was an eighth of a node's garbage. Logs are trimmed at their ticks, and not all in one round.
- **A replica's busy fields lie together** (16a82f2), and an ordinary message looks at neither its doubt nor its election.
- **Acknowledgements of a sync that ends during a round leave with that round** (41433ff), and not the next. Switched every 250 ms within one run, the mean time from proposing to applying was 4.15 ms without
  and 3.85 with at 300,000 a second. At 200,000 the medians were equal, as there a sync mostly ends between rounds.
- **An owner [commits ahead of its own disk](own-disk.md).**

## Three ways in which Go waits for memory unasked

Each showed in `perf annotate` as one harmless instruction with most of a function's time.

1. **A test for nil is a load.** `&r.field` makes the compiler read the first byte of `*r`, so a function that only meant to prefetch a replica waited for it. An explicit `if r != nil` removes the load.
   We made this mistake twice: a pointer to a page of places cost 0.3 µs a write, as its first line is not the one in use. A slice has no such test.
2. **Copying a struct that was just filled in** reads 16 bytes at a time what was written in 8. The processor must then wait until *all* earlier stores have landed, also those that missed the cache.
   That was 0.14 µs in sending an append, and 0.25 in starting to read an entry. Messages, entries and readers are now filled in where they lie.
3. **A variable declared in a `for` clause is copied at each turn** if its address is taken, with the same wait.

## Wrong guesses, and what did not pay

- **We expected a third fewer lines to save a third of the time spent prefetching.** In `BenchmarkRounds` with cold caches, 16a82f2 changed nothing that we could measure. A lane then had about eight writes a round,
  so it paid for each *pass* of prefetches, and for each page, more than for each line. In the same benchmark, huge pages took a write from 9.1 µs to 7.2, and so did 4 lanes in place of 16.
  With 50 shards, 2 lanes took it from 14.7 to 8.7. Both are now how a node runs.
- **A flat array of each shard's state, in one or two lines.** Not built. It would save about 15 more lines a write, or 0.15 µs, and a replica's log would be in two places.
- **Messages of fixed width.** Not built. All encoding and decoding of Raft's messages is 0.4 µs. They would save about half of it, for a second format.
- **Profile-guided compilation.** The engine's benchmark, built with its own profile, got 12 to 20% faster. Real nodes, built with theirs, did not: 31.8, 31.2 and 30.8 µs a write against 33.4, 31.3, 30.8 and 31.4.
  They wait for memory and the kernel. It would also compile every dependency a second time.
- **Fewer copies into the log.** It already writes past the page cache. Its two copies are 0.1 µs.

## What limits it now

Nothing in the lanes' part is over 0.6 µs: prefetching, the copy into the log with its checksum, reading each entry for the shard's summary, and sending are the largest.
The log's cost is the kernel's for each sync. In a short run 0.3 µs of it is the allocation of blocks, which ends once a node uses its log's files again: with `--retained-log 64MiB` the log cost 0.84 µs and not 1.12.
