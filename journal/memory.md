# Memory: waiting for it, and keeping to a budget

With 2,000 shards, nearly every write finds its shard's memory cold, and waiting for memory took a large share of the CPU. We replaced a library's cache with our own (584 ns against 989), and asked Linux for
huge pages, which saved 13% of a warm node's CPU. That gain had a price: on a host that was short of memory, getting one huge page stopped a whole node for up to 2.4 s.
Now [a goroutine takes that wait](#huge-pages-by-default), and the gain is there by default. This page also tells how a node was made to keep to its `--memory`.

## Caches, pages and the budget

### The problem

At 150,000 writes a second a node spent 8% of its CPU in three tables: the head cache, the
owners' memory of clients, and the buffers' indexes. The hot lines were plain loads. A shard
sees a write every few milliseconds, so nothing of it is still in the processor's cache, and on
our virtual Xeon one miss cost 300 to 500 ns. Small budgets were also passed by up to 12%.

All figures are from single runs on a shared 32-core Xeon, with other work on its other cores.

### The head cache

fastcache looks in a Go map, then in a list of chunks, then at the entry. It also appends at
every `Set`, so one busy counter pushes everything else out. We wrote package `cache` (5e6aa12):
a bucket of one cache line, and a ring of entries that are changed in place.

    go test ./internal/storage/cache -run '^$' -bench . -benchtime 20000000x

| A get and a set | ns, in that benchmark | missed | Seconds of a node's CPU in 36, at 150,000 a second |
|---|--:|--:|--:|
| fastcache | 989 | 7.1% | 4.9 |
| Ours | 584 | 5.3%, the keys' first uses | 3.6 |

Slots of a fixed size, with the head inside, would take one miss instead of two. We did not
build them: heads run from a few bytes to 25 KB, so they would need a second cache beside them.

`once.Recent` went from a Go map to linear probing in the same commit: 1.7 s to 1.0.

### Huge pages

The cache's two misses still took 700 ns. The benchmark blamed small pages for only 15% of that
(545 ns against 467), and [an earlier try](speed.md) on another processor had found nothing, so
we dropped the idea. That was wrong: a benchmark keeps the page tables in the cache, and a node does not.

Runs on a shared machine differ by more than such a gain, so we gave each node of **one run**
its own setting. In other runs the three nodes were within a few percent of each other.

| 180,000 a second, 70 s | Cores | The cache, seconds in 36 | The lanes | Peak MiB |
|---|--:|--:|--:|--:|
| Small pages | 2.89 | 4.7 | 39.2 | 1,490 |
| Huge pages for the cache | 2.78 | 3.2 | 35.8 | 1,501 |
| **And for Go's heap** (b2a5513) | **2.52** | 3.2 | 29.9 | 1,507 |

Go has no setting for this, so `hugepage.ForHeap` takes the heap's addresses once, advises the
kernel, and frees them. A test tells if a new Go breaks that. The price is that a nearly idle node
has 40 to 70 MiB more resident, and that a page's first touch can pause a thread for over 4 ms, so
pages are now [made resident ahead](hot-shard.md). Systems set to `always` had this gain already, and those set to `never` get none.

### Garbage

The tape was the largest single source, at 8.6% of all bytes allocated. Its blocks are now reused
once the last reader lets go (c3019f3). That first made `Apply` slower: Go's clearing of a new block
had been bringing it into the cache in one sweep. Clearing a reused one took `Apply` from 0.24 back to 0.18 µs.

### The budget

The old split left an eighth for all that is neither heap nor cache. But the program and the
catalog take about 80 MiB whatever the budget is, and a block cache of 256 MiB held about 340 in
malloc's arenas. Now those 80 MiB come off first, the block cache is half as large and is counted at one and a
half times its size, and a tenth is left unused.

    bench/small-memory 150000

With `--memory 512MiB` and six times the cgroup's 768 MiB on disk, the standard load ran at 150,000 a second
with a p99 of 44 ms, in 404 to 466 MiB (before the huge pages). But that load hardly reads old data.

### Cold heads, and a collapse

`COLD_RATE=150000 bench/small-memory` adds to ten million counters at random, so most writes must load their
head. It ran well for a minute and then fell to 40,000 a second, with 26 collections a second.

- We first blamed the calls that wait for stalled shards, of which there could be 96,000 whatever the budget.
  They now keep to a tenth of it. That bound is right, but it was not the cause: the next run, at 125,000, fell at the
  same second, with only 4,000 calls open.
- The cause was the retained log. Each of its entries has a place in memory, and a GiB of small writes is eight
  million. They filled the heap to its limit, and Go then collected without a pause. The places now keep to a tenth
  of the budget, and the log is cut shorter if need be. A snapshot on its way can still hold more for a while.

At 140,000 a second for 100 s, three writes in four then loaded their heads, at 21 µs each. The median second's p99 was 21.9 ms,
4 seconds were over 50, and the worst had 78.9. Nodes peaked at 422 MiB. That run left out the large events and the
final read of the counters, and its heads, about 300 MiB a node, may have been mostly in the page cache.
**Heads that come from the disk itself are not measured.**

One node had reached 525 MiB while reading cold heads on many threads, so malloc is now kept to one arena. We did not measure that alone.

### Where it ended

    waybill bench --rate 200000 --duration 95s --server-cpus 10-21 --load-cpus 22-31

At 8b87cde that had a p99 of 45.5 ms, at 40.2 µs a write and 1,584 MiB of a budget of 2,048. The rest of the node
had changed too. By the profiles, the store and these tables took about 10 µs of each write, down from 15.
Checkpoints and merges are 3 µs each, and are now mostly sorting, parsing and compressing.

## When a page of memory stops a node

### The problem

This explains the stalls. Why a stall made a node refuse is [told elsewhere](finding-the-owner.md#a-survivor-that-said-it-was-cut-off).

`TestReadme` failed twice with `NO_OWNER`, just after its cluster had said that it was ready. In the second failure, the owner had been killed as the README says,
and 0.8 s later one survivor said that it was cut off. A lease lasts a second, so the other survivor had been silent since about the moment of "Ready".

**Our first guess was wrong.** That is when a node logs "ready", from the goroutine that runs its rounds, so we blamed a slow write to its log file.
We sampled the kernel stack of every node's threads that stayed blocked for over 0.3 s, while the tests ran. None was writing a log line.
About half were in a sync, which stops no round. The rest were waiting for the process's lock on its memory map, for up to 3 s.

A node [makes huge pages resident ahead of their use](hot-shard.md), on a goroutine of their own, so that no write waits for one. But the kernel holds that lock for reading meanwhile.
The next `mmap` waits to write, and every later page fault in a system call waits behind it. That is harmless at 4 ms a page. This machine's host had become short of memory:

| Making 2 MiB resident, in ms | Median | Worst |
|---|--:|--:|
| Small pages, six processes at once | 1.3 | 9 |
| A huge page, one process | 5.8 | 82 |
| Six at once | 7 to 34 | 231 |
| 48 at once | 0.2 to 9 | 742 |

Most of that shows as the thread's own processor time, which tells it from a wait for a processor.

### The options

A script started 24 `waybill dev` clusters side by side, over and over for 20 s, and read from each node for 1.5 s after "Ready". The options took turns.

| | Starts | The slowest start | The longest read | Starts with a read over 0.5 s |
|---|--:|--:|--:|--:|
| As it was (`ae0d34b`) | 837 | 8.9 s | 2.37 s | 25 |
| No huge pages at all | 267 | 2.7 s | 0.18 s | 0 |
| **None for 10 minutes, once one has cost 20 ms** | 529 | 3.7 s | 0.64 s | 1 |

Doing without would cost a healthy machine [13% more CPU](#huge-pages). We did not build two others:

- **Touching the page from Go.** That takes a narrower lock, but a collection could not stop that goroutine, and would stop all the others while it waited.
- **Small pages until a node is busy.** That moves the stall to the moment when it is.

The gain is not only at the start. `bench/trial 160000 10s` carried 166,000 writes a second on that host, and `ae0d34b` 99,000 just after. With no huge pages it had carried 164,000, against 83,000.
Another run of `ae0d34b` carried 150,000, as the host comes and goes. All five had a p99 of over 0.5 s: it was short of processors too.

### The price, and what is left

- The first slow page still stops the node, once in 10 minutes. In the worst case above, that is within a lease.
- One slow page on a healthy machine leaves whatever the node touches in the next 10 minutes in small pages, until the kernel has merged them.
- Only the pages that we touch ahead are timed. Those that the kernel merges by itself are not.
- We have no figure for the CPU that this costs a busy node whose host is only now and then slow. It is a suspect in [the audit's failed `outage`](runs/audits.md#findings).
- The README's own failure never came again on demand, in 709 starts that followed its steps. So this cause fits the evidence, and is not proven. The test is unchanged.

## One setting for huge pages

By now huge pages had four mechanisms round them: touching the heap ahead, touching the cache ahead, timing each page, and doing without after a restart or a slow page.
All answered one kind of virtual machine. We ran the node three ways, in turn, on five cores of such a machine at 50,000 writes a second (`985d0c5`):

| | CPU, µs a write | p99, ms |
|---|---|---|
| All four mechanisms | 58.4, 54.6, 52.3 | 127, 56, 181 |
| Only asking for the pages | 54.3, 55.4, 50.5 | 107, 107, 58 |
| No huge pages | 60.1, 55.5, 55.9 | 122, 87, 89 |

The four gained nothing that these runs could show, and are gone. Asking is worth about 7% here, and was worth [13%](#huge-pages) on a busier node. But without the four, nothing guards against
a page that takes seconds. So asking is now the operator's choice, `serve --huge-pages`, and is off unless chosen. `d6d600a` still has all of it.

The steering of Go's collector stays. Without it a node's memory [climbs for minutes](storms.md#memory-that-would-not-level-off), and `GOGC` already turns it off.

## Huge pages by default

With `--huge-pages` a write cost 36.5 µs, and without it 40.7, so the safe default was the slow one. The flag is now gone. No memory that a node uses is marked for huge pages, so none of
its threads ever takes the fault of one. A goroutine takes that fault on a spare page, and then has the kernel move the node's memory into it (package `hugepage`).
In one run with a different setting on each node, that was as cheap as the flag, and small pages cost 15% more.

### Three ways to stall

A huge page that the host has yet to supply costs 4 to 7 ms here, and has cost 700. Who waits for it depends on how it is taken:

| Taken by | Who waits |
|---|---|
| A fault in marked memory | That thread, which may be running a round |
| `MADV_POPULATE_WRITE`, or any system call | All: it holds the lock on the process's mappings, and the next `mmap` queues everybody behind it |
| `MADV_COLLAPSE`, or the kernel's own daemon | All: the first touch is the copy, under that lock |
| A plain store from a goroutine | All, as soon as a collection wants to stop it |
| **A plain store, in a mapping of its own, between `entersyscall` and `exitsyscall`** | Nobody. Since Linux 6.4 such a fault locks only its mapping |

So the last row pays for the page. It then frees it, and at once asks for `MADV_COLLAPSE` on the same processor, whose next free page it should be.
We checked that by the pages' frame numbers, collapsing 1 GiB at a time. A slow collapse is one into another page that took over 3 ms.

| Spare pages, and collapses after freeing them | Machine | Into a spare page | Slow | Median, ms |
|---|---|--:|--:|--:|
| None | 32 cores | 0 of 513 | most | 6.7 |
| 1 and 1, on any processor | 32 cores | 492 of 514 | not counted | 1.9 |
| 1 and 1 | 32 cores | 512 of 513 | not counted | 1.0 |
| None | 8 cores | 0 of 515 | 123 | 1.2 |
| 1 and 1, three runs | 8 cores | 59 to 73% | 0, and over 1% in another run | 1.0 |
| 8 and 4, two runs | 8 cores | 503 of 513, 492 of 516 | 4, 3 | 0.9, 1.0 |
| 8 and 1 | 8 cores | 485 of 514 | 0 | 0.8 |

**We had expected one spare page to do.** But a small machine's processors keep short lists of free pages, and a page that overflows one is joined to its neighbour. We took 8 and 2.
So this is not a guarantee: up to one collapse in a hundred may still meet a cold page, where before every first touch did. A node makes about 500 in its life, and an idle one a few dozen.

Two designs would be guarantees, and were not built. Moving a touched page into place with `mremap` loses data unless we own the place, and Go's heap is not ours. `UFFDIO_MOVE` refuses a place that is in use,
but Docker forbids its system call by default, and it cannot mend memory that began in small pages.

### Behind, and ahead

Every quarter of a second, if there have been faults, a scan of the page map finds each 2 MiB that is half in use. That covers the caches, malloc and Go's own tables, which the flag had missed (150 MiB of 980).
But a node under load adds 100 MiB a second to its heap, and the threads that serve took those faults in small pages first. So the heap's next two seconds, up to its goal, are collapsed while still empty. An idle node takes nothing ahead.

Each node of a run had its own setting, at 180,000 writes a second. These are hundredths of a second of CPU in each 4 s, from the start:

| Run | Setting | | | | | | | |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | Small pages | 816 | 1,209 | 1,149 | 1,174 | 1,168 | 1,227 | 1,241 |
| 1 | Marked, as by the flag | 659 | 1,011 | 972 | 1,019 | 1,012 | 1,045 | 1,051 |
| 1 | **Behind and ahead** | 723 | 1,193 | 1,030 | 1,105 | 1,026 | 1,087 | 1,066 |
| 2 | Marked | 779 | 1,100 | 1,049 | 1,013 | 1,059 | 1,078 | 942 |
| 2 | Behind only | 878 | 1,168 | 1,223 | 1,033 | 1,074 | 1,036 | 905 |
| 2 | **Behind and ahead** | 806 | 1,183 | 1,019 | 1,028 | 1,043 | 1,017 | 886 |

The first seconds cost more than with the flag, but on a thread that nobody waits for. Our first version rested as long as it had worked, and needed 15 s to catch up, as its work is mostly waiting for a processor.

### The price

- **Places that the kernel refuses**, as they span two mappings, were at first tried at every scan, which cost 0.1 to 0.4 µs a write for ever. They now wait until they have changed.
- **Starts.** Twelve `waybill dev` clusters at once on 8 cores took a median of 2.0 s to be ready, against 1.5 without any of this. A process with under 64 MiB of heap now does nothing, and that is 1.8 against 1.4, of which we can account for 0.05.
  The longest of their first reads was 76 ms, against 86. That host was not short of memory, and we had none that was: **the stalls above were not provoked again, with the old code or the new.**
- **While the heap grows**, the goroutine took 7 to 20% of a node with two cores, for a few seconds. Small pages would have cost a part of that.
- With `--memory 512MiB`, `bench/small-memory` peaked at 390 MiB a node, with 40,000 writes a second to cold heads.

A killed node is also gone sooner. The kernel frees a process's memory before it closes its sockets, and that takes 170 ms a GiB in small pages and 5 in huge ones.
