# Repair at the target's size

A full node has 5.5 TB. The target is to rebuild one in three hours, which is 510 MB a second, and to reboot 36 of them within a day.
By the last estimates a refill took 12 hours, and a node was ready 4 to 7 hours after each start.

**A node now refills at 560 to 730 MB a second beside 33,000 writes a second, and the worst second's p99 is under 60 ms. A started node checks its store at 1.7 GB a second, where it managed 0.4.**
Those refills had no `copy-rate`. [With the default](#three-sizes), refills of up to 12 GB ran at 503 to 509 MB a second, just short of the target. No stored byte and no message between nodes has changed.

## How it was measured

    COPY_RATE=unlimited RATE=33000 PARCELS=5000000 SHARDS=32 COLD=1 bench/refill ./waybill restart refill

Three nodes with 8 cores each ran on a quiet machine of 32, in format 9, without TLS or the profile-guided build. A target's node also applies 33,000 writes a second.
The one disk took 1.5 GB/s of direct writes and gave 2.6 GB/s of direct reads, to four copies of `dd`. It [slows to about 500 MB/s](disk-bytes.md#how-we-knew) after 12 GB, which these refills did not reach.
A rate is the bytes that the node holds at the end, over the time from its start until it is ready. That includes about a second before the first byte moves.
"Before" is b4a65365. Each figure is a single run, and no run had a wrong answer.

## Where a refill's time goes

| Limit | MB/s | How we know |
|---|--:|---|
| The default `copy-rate` of 400 MB | under 400 | It counts the bytes on the wire, and plain events are larger than coded ones. |
| The disk, while it is quick | 1,500 | `dd` |
| The receiver's 8 cores | about 1,800 | Its profile: 4.2 cores while the bytes flowed, at an estimated 900 MB/s |
| Two senders, each with half of its 8 cores | about 1,900 | Their profile: 1.9 cores each at that rate |
| Measured before, with no `copy-rate` | 620, 667, 722 | |

So **the first limit was a setting**, and the estimate of 12 hours was out of date. Every owner of a node's shards already sends at once, eight shards each. The default is now 800 MB, which leaves a third of a link of 10 Gbit/s to the writes.

Once the bytes flow, a refill is within twice the disk's limit. The receiver's processor time goes to these, in one profile of 8.4 s:

| | Share |
|---|--:|
| Coding heads, completion records and events | 33% |
| Reading from the sockets, with two checksums | 15% |
| The long log | 8% |
| Checking the items' order and sizes | 7% |
| Writing to the kernel's cache | 7% |
| The rest, which is mostly building packs, indexes and filters | 30% |

## Whole packs would not pay

The plan was to send packs of events as they lie. That could spare the coding of events and their inspection, but not the work on heads and completion records, which the sender must merge anyway.
In a finer profile, on a crowded machine, those two parts were 20% of the receiver's time. Decoding and reading the events was at most 26% of a sender's.
At 510 MB/s that is half a core at each end, on machines with eight, during three hours of a rare event. It would not shorten the refill, which waits for `copy-rate` or the disk.
And it would cost [what we had feared](staged-runs.md#the-options): erased text that reaches new disks, and dictionaries and runs that travel. So we did not build it.

Both ends did allocate each byte of a copy once more, and now reuse those buffers. We did not measure that alone.

## The waits beside a refill

A receiver writes about ten files for each of its copies. Each file could have 1.5 MB on its way to the disk, so a sync of the log might queue behind hundreds of megabytes.
All files of copies now share one window of 2 MB (`node/writeback.go`). A write enters the window, and leaves it once the disk has taken the bytes. That needs no estimate of the disk's speed.

| | MB/s | p99 in the median second, ms | In the worst |
|---|--:|--:|--:|
| No copy | | 3 | 4 |
| **The senders' data in memory, and the receiver's on the disk** | | | |
| Before | 667, 722 | 17, 20 | 52, 45 |
| The new build with no window | 683 | 23 | 58 |
| A window of 8 MB | 730 | 14 | 25 |
| A window of 2 MB | 616 | 17 | 36 |
| **All on one disk, and the senders' stores out of the kernel's cache** | | | |
| Before | 620 | 33 | 48 |
| A window of 8 MB | 561 | 20 | 24 |
| A window of 2 MB | 631 | 16 | 42 |
| **Three nodes join six, all on one disk** | | | |
| Before | 437 | 69 | 135 |
| A window of 2 MB | 451 | 49 | 98 |

Either window takes a tenth to a half off the worst second. These runs can't tell the two sizes apart. We kept the smaller, because it adds 5 ms to each request on a disk of 400 MB/s, and the larger would add 20.
A fixed rate can't do this: one that suits a slow disk wastes a quick one.

The growth was `NODES=6 SHARDS=512 PARCELS=8000000 CORES=4 DURING=25 bench/refill ./waybill grow`. Its rate is that of all three new nodes, and its 13 s include the 3 s for which the balancer waits for more nodes.
Nine nodes of four cores shared 24, and kept 18 busy. **So growth kept a p99 of 100 ms, but was not shown to reach 500 MB/s into each node.**

We also charged the receiver's processor time to the budget for background work, as the sender's is ([the patch](runs/charge-the-receiver.patch)). One node joined three, each with one core of a crowded machine, twice for each build.
The worst second fell from 62 and 99 ms to 55 and 42, but the growth took 7.2 and 7.3 s in place of 5.0 and 5.4, of which 3 are the balancer's wait. That halves the rate of a repair for waits that were within the limit already, so we left it out.

## The search for damage

The search read 256 KB at a time through the kernel's cache, in three reads that waited for each other, and expanded every compressed pack. It now works like this (`store/scrub.go`, `table/verify.go`):

- Four readers take a segment each. Each sizes its reads, from 256 KB to 2 MB, so that one takes about 4 ms. That bounds what a client's read can queue behind.
- They read past the kernel's cache, and only test checksums. So they can't be fooled by that cache, and don't push the records that are in use out of it.
- That quick pass can only say that a table is sound. After any failure the old search reads the table again, and says what is lost.
- Tables of heads still go through the cache, since every write needs those after a reboot.

A restart with 3.6 GB took 8.9 s before, and 2.1 s now, with the start itself. The worst second's p99 rose from 43 ms to 87. At that rate 5.5 TB take under an hour, and on a slower disk they take as long as the disk needs.

The gain is largest on the target's disk, whose reads take 1 ms. These are single runs with 1 GB and 1,000 writes a second, with the third node on `bench/slow-disk` and everything on four cores:

| | Restart, MB/s | Its worst second, ms | Refill, MB/s | Its worst second, ms |
|---|--:|--:|--:|--:|
| Before | 56 | 14 | 149 | 85 |
| Now | 706 | 16 | 188 | 55 |

At 56 MB/s a full node would have needed 27 hours, and not the 7 that we had estimated.

| Another way | Why not |
|---|---|
| Be ready at once, if the last search was recent | A stop is when disks are moved, lose power or are repaired. The all-clear would no longer mean that this copy has been read since. |
| Search a sample | One bad block costs a shard its copy, and a sample would miss it. |

While reading the old search we found that it [could pass over a patched file](bugs/scrub-passes-a-patched-file.md).

## Three sizes

    COLD=1 PARCELS=300000 SHARDS=12 RATE=2000 bench/refill ./waybill restart refill fill restart refill fill restart refill

Here the three nodes and the load shared four cores and one disk of a crowded machine, so the refills are bound by those cores. What counts is that the cost of a byte does not grow.

| Store, MB | Restart, s | Refill, s | Its MB/s | The receiver's CPU, s a GB | The worst second, ms |
|--:|--:|--:|--:|--:|--:|
| 236 | 0.8 | 3.7 | 63 | 16 | 126 |
| 616 | 1.3 | 3.4 | 183 | 7.7 | 90 |
| 1,765 | 1.5 | 8.2 | 215 | 6.5 | 150 |

A quiet machine of 32 cores then ran e4141d97 with the default `copy-rate`, and with 8 cores for each node. The senders' data was in memory, and the receiver's on the disk.

    COLD=1 RATE=33000 PARCELS=2000000 SHARDS=32 DURING=40 DIR=/dev/shm NEW_DIR=/var/tmp bench/refill ./waybill refill fill refill fill refill restart

| Step | Store, MB | Seconds | MB/s | Cores there | On the two others | p99 in the median second, ms | In the worst |
|---|--:|--:|--:|--:|--:|--:|--:|
| Refill | 1,706 | 3.3 | 509 | 4.0 | 7.9 | 12 | 39 |
| Refill | 4,477 | 8.9 | 503 | 4.2 | 7.8 | 8 | 54 |
| Refill | 12,269 | 24.4 | 503 | 3.8 | 7.6 | 4 | 34 |
| Restart | 12,563 | 6.7 | 1,862 | 3.2 | 4.7 | 4 | 6 |

Each is a single run, and the load kept its rate in each. The host withheld 36 s in the six minutes. To save time, only the largest store was restarted.
The rate does not fall with the size, and would refill 5.5 TB in 3 hours and 2 minutes. Such an even rate suggests that `copy-rate` is the limit, but the disk also slows to about that speed, and we did not tell the two apart.

## Rebooting a fleet, and losing a zone

Even at 1 GB/s, 36 searches in a row take 55 hours. So machines must reboot in groups, and `status` is no all-clear for a group: it says `healthy` while a shard has two replicas in one zone, or is moving.
`waybill node may-stop` answers from one fresh survey, by [the rule for every all-clear](all-clear.md), and then counts what would be left of each shard, of the catalog and of all nodes.
It is a question and not a lock. Two operators who ask at once can both be told yes, and so can one whose last reboot is only scheduled. A lock would have to outlive its holder, and then someone must break it.

`waybill node remove-zone` is `node remove` for those nodes of a zone that are down, with a check of room first. The target's disks are two thirds full, so the other two zones cannot take a third's replicas.
A plain `remove` would fill them to the brim and then wait. The check counts each disk up to 85%, and keeps to the rule for zones: one new node in a third zone would have to take a replica of every shard.

`PARCELS=200000 RATE=300 DURING=150 bench/zones ./waybill` played both on 36 real nodes with 576 shards, sharing four cores of a crowded machine.
Each zone's all-clear came 3 to 5 s after its stop, and every shard had three copies 14 s after the third zone was killed. None of 45,498 writes was answered wrongly, and the longest wait was 1.7 s.

## Under faults

Both drills passed in format 9, in one run each, on four cores. The first refills shards of tens of megabytes through the window, and the second lost none of 842,695 writes.

    waybill drill --shards 2 --rate 8000 --duration 170s --faults empty-disk,kill,flipped-disk,truncated-disk --seed 71
    waybill drill --scenario disks --seed 88002 --rate 5000 --shards 200 --clients 500

## What is left

- No refill has run for longer than 25 s, or from a store of the target's age, whose histories lie in several runs.
- Only `copy-rate` bounds the receiver's processor time. Where processors are short, a second's p99 can pass 100 ms.
- Only owners send. With `owner-zones` set to one zone, a node has a third as many senders.
- A copy starts again if either process restarts, and a shard of the target's has 30 GB.
