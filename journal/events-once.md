# Writing an event once

Each replica writes an event's bytes twice: to the shared log, and at the next checkpoint to the store. It could leave them in the log and store only where they are. Before building that we measured
the most that it could gain, with a build whose store simply drops the texts. That saved 2% of a node's CPU on the standard load, so it was not built. This page also lists what else
we tried on the owner's and the store's part of a write, of which one change was kept.

## The bound

The trial build passes `nil` for `e.Text` in `store/batch.go`, on commit dcb563e. Its histories are empty, so it fails the final check, but all else runs as usual.
Three nodes and the load shared one 8-core virtual machine, which the load overfilled, so only CPU is judged.

    waybill bench --rate 90000 --duration 30s

| | As it is, two runs | Without texts, one run |
|---|--:|--:|
| CPU a write, µs | 43.0, 42.3 | 42.0 |
| The store's share of a node's profile | 14.0%, 13.3% | 11.6% |

Texts are already written in large packs, and the merges of heads and completion records don't touch them. Most of the store's time goes to sorting and merging those, and to finding out that a key is new.

With events of 4 KiB there is more to gain. At 6,000 writes a second on a busy machine, checkpoints and their files took about 12% of a node. At 15,000 the trial build took 123 µs a write,
and the real one 209 in a run whose nodes stopped, probably for a full disk of 8 GB, so that is no fair pair. The disk's bandwidth would be halved.

The price would be high at any size. A segment of the log mixes all shards and all ages of record. It could never be recycled, which doubles the cost of a sync. Erasing a record, or moving a shard away,
would mean copying every segment that it touched, and a snapshot would gather a shard from millions of small pieces where it now sends packs.

## The rest of the profile

The owner takes about 15% of a node and the store 14%, and no line of either has over 1%. Nearly every line at the top is a first touch of memory: a shard is visited every few milliseconds,
by whichever core is free, and the kernel's work for sockets has emptied the caches in between.

| Tried | Result |
|---|---|
| Filters of 32 bits a key and not 16, while memory allows, so that fewer new keys read a block in vain | Reading heads went from 2.5% of a node to 1.6 to 2.0%, in runs at different rates. **Kept**: it is one constant. |
| One table of pinned heads for a lane, and pooled buffers, in place of a shard's own | No gain that we could measure. Kept, as [patches](patches.md) need the buffers. |
| Giving the cache a head when it is decided, while its place there is warm, and laying a head's buffers side by side (0a774d8, since removed) | The owner took 14.6% and 16.7% of a node, against 15.8% and 14.9%. A write took 48.5 and 50.7 µs, against 49.4 and 47.4. |
| Opening the log with `O_DSYNC`, to sync in one system call | Medians of 164 to 215 µs against 154 to 209, and the same CPU, in three runs at each of 4 and 48 KiB. |

Two more were only estimated from the profile. Writing tables past the kernel's cache would save up to 3%, and send every read of a recent history to the disk.
Knowing without the store that a key is new would save about 2%, and needs a flag in the log and another filter.
