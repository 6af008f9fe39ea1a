# Collections and huge pages on a busy node

An earlier study charged half of a busy node's slow writes to collections and to the making of huge pages, and proposed to move the large buffers out of Go's heap.
We measured the most that could be gained, and left the buffers where they are. A busy node now takes its heap's size and its huge pages at once, and is collected only when that heap is full.

## The most that can be gained

[A patch](runs/no-collections.patch) for eb977a90 makes all pages before the node serves, and never collects. It ran in turn with that commit on a machine of 32 cores, with **the data in memory**:

    WAYBILL_DRAFT_FORMAT=9 WAYBILL_FIXED_DELAY=27ms bench/trial 380000 40s --dir /dev/shm/x

| | p99, ms | CPU a write, µs | Seconds of processor time that the host withheld |
|---|---|---|---|
| eb977a90 | 146, 120, 88 | 29.0, 28.5, 28.0 | 81, 9, 2 |
| With the patch | 100, 87, 82 | 28.4, 28.1, 27.5 | 36, 3, 2 |

In the quietest pair, both causes together cost 6 ms of the p99 and 0.5 µs. Most slow writes remained, in three seconds of every ten.
A node was collected twice in its first 9 s, and then every 10 s. Each collection marked for 22 to 55 ms.

## Why the buffers stay in the heap

The tapes of the store and of the long log were three fifths of the live heap. But they hold no pointers, so a collection does not read them. They are used again, so they make no garbage.
The node also sets the collector's goal by its budget, and not as a multiple of what is live. To move the tapes out would therefore make collections neither shorter nor rarer within the same budget.
It would add the risk of a use after free. The cache of heads and the tables' filters were outside the heap already.

## What changed

| Change | Why | What it gains by itself |
|---|---|---|
| A node that applies half a checkpoint's bytes within 2 s counts as busy. Its heap's goal is then two fifths of the budget at once, and all huge pages up to that size are made at once (`node/collector.go`). | The goal used to rise in steps, and each step cost a collection and a burst of new pages. | The second collection under load came after 9 to 11 s, and not after 6 to 7. |
| A busy node is collected when its heap is full, or after a minute. | The rule that collects a quiet node every 10 s also applied to a busy one. The minute remains, because only a collection frees the filters of deleted tables. | The rule had started three collections in 40 s at 80,000 writes a second. |
| The collector is off while the heap's addresses are reserved. | Go took those 768 MiB for the program's pace, and began its next four collections early. | A collection began at 782 of 822 MiB, and not at 598 of 826. |
| Pages of log places, and a checkpoint's memory for sorting, are used again. A dictionary begins at the size of the last. | Allocation profiles named them first. | They were 14%, about 15% and 6% of the bytes allocated, in two profiles. |

At 85,000 writes a second on four crowded cores, with the data in memory, a node went 54 s between two collections. Before these changes it went 10 to 17 s at 80,000.
Its resident memory was 930 to 960 MiB of a budget of 2 GiB. At 2,000 writes a second the nodes had 220 to 270 MiB, against 212 to 269 before.
A cluster was ready in 2.0 to 2.4 s, against 1.2 to 2.4 before, in four starts each on the crowded machine.

## At the peak

These changes and [the cheaper encoder](cpu-of-format-9.md) ran in turn with the same commit without them, on a quiet machine, with **the data in memory**. The build with them also had [the sleeps that lost](#why-a-collection-delays-writes).

    WAYBILL_DRAFT_FORMAT=9 WAYBILL_FIXED_DELAY=27ms GODEBUG=gctrace=1 SCRATCH=/dev/shm/x AFTER=22 SPAN=8 \
        bench/profile bin/waybill --rate 400000 --duration 30s --server-cpus 0-11 --load-cpus 12-31

| | Seconds between collections | p99, ms | Making huge pages from 22 to 30 s, µs a write |
|---|---|---|---|
| Without | 10, 10, 10 | 73, 79, 69 | 0.07, 0.06, 0.07 |
| With | 18, 20, 22 | 70, 82, 68 | 0.21, 0.20, 0.14 |

**Collections are half as frequent, and the p99 did not change.** The nodes were about 85% busy or more, and other causes decide the p99 there.
Pages were still being made after 22 s. About 475 MiB were live, so the heap's goal was twice that, and above the 820 MiB that get their pages at once. We take it that the heap now reaches that last part later than it used to.

## Why a collection delays writes

Each of Go's timers belongs to a processor, and a processor that marks the heap does not look at its timers. Rounds and pollers sleep on such timers.
[A small program](runs/late-sleep.patch) shows the effect on four processors. These are the longest sleeps of 1 ms in each of 30 collections, as their median and their worst, in ms:

| Goroutines that never rest | On Go's timers | In the kernel |
|--:|---|---|
| 0 | 18, 20 | 2, 16 |
| 1 | 19, 21 | 1, 20 |
| 2 | 20, 121 | 1, 4 |

So we had the node start each collection itself, and had rounds and pollers sleep in the kernel meanwhile ([the patch](runs/kernel-sleep.patch) applies to 81be3cda). **That lost on real nodes.**
With a collection forced every 3 s, at 220,000 writes a second for 10 s with a fixed delay of 9 ms and the data in memory, the p99 was 30, 34 and 30 ms against 24, 25 and 24. The longest waits were 65 to 80 ms against 44 to 49.
We suppose that four sleepers in the kernel idle all four processors until Go takes them back. But that build also had all the changes above, so the early making of pages is not ruled out as the cause. We have not run them apart.

## Go begins a collection only 8 MiB short of its goal

At 420,000 writes a second, most of the bad seconds in a run of five minutes began with a collection and a round of 32 to 64 ms. We traced one node with one replica, four cores and the data in memory, at 150,000 to 200,000 writes a second.
**We found two causes, but have not shown that removing them lowers the p99.** We did not trace a node of three at the full load.

- **The marking takes one processor of four,** for 20 to 25 ms on a node with room and 55 to 65 ms on a full one. On the full node no idle processor helped, and a lane's workers waited up to 14 ms for a processor. The world stopped for less than 1 ms.
- **Go leaves no room for a burst.** It began at 819 of 827 MiB. The node made 13 MiB of garbage a second, but a tenth of that came just before another 4 MiB or more within 50 ms. As the heap nears its goal, whoever allocates must help to mark.
  Two of seven collections that Go began had 5 and 13 ms of such help, and both ended within 1 MiB of their goal. One of them met a survey of the nodes. Five that we forced far below the goal had 1.3 ms at most.

[A patch](runs/runway-for-collections.patch) for 68e7e300 answers both. A busy node collects its heap at today's size, and sets Go's goal an eighth higher. A checkpoint rests during the marking, unless it is far behind.
One process took three ways in turn, at 80,000 writes a second for four minutes, with a collection for about every 30 MiB of garbage. Where the node began it, Go's goal was 200 MiB higher.

| Who begins the collection | Collections | Help with marking, ms (median, mean) | Longest round, ms (median) |
|---|--:|--:|--:|
| Go | 59 | 5.6, 20.7 | 35 |
| The node | 53 | 0.2, 1.2 | 46 |
| The node, and the checkpoint rests | 61 | 0.3, 1.1 | 36 |

The help is gone, but the rounds are no shorter. **The machine had six busy threads for each core,** so the marking took 150 to 190 ms, the node was mostly in a backlog, and the rounds waited for the kernel. That run can't judge waits either way.
So the patch is not applied. It needs a run of five minutes on a quiet machine, and one on nodes with one and two cores. `GODEBUG=gctrace=1` shows the help as the second number of its part `ms cpu`.

## What we did not do

- **Pages are not made before the first request.** That would give every idle node 800 MiB. They are made in the first second or so of heavy traffic, ahead of the heap's growth. An overloaded node still makes them slowly.
- **The cache of heads gets its huge pages only as it fills.** A node with few keys never fills it.
- **Collections are no shorter.** A collection reads 46 MiB that holds pointers, of which 17 MiB are there before any client connects. We found no single large part.
