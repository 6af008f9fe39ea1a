# When a page of memory stops a node

## The problem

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

## The options

A script started 24 `waybill dev` clusters side by side, over and over for 20 s, and read from each node for 1.5 s after "Ready". The options took turns.

| | Starts | The slowest start | The longest read | Starts with a read over 0.5 s |
|---|--:|--:|--:|--:|
| As it was (`ae0d34b`) | 837 | 8.9 s | 2.37 s | 25 |
| No huge pages at all | 267 | 2.7 s | 0.18 s | 0 |
| **None for 10 minutes, once one has cost 20 ms** | 529 | 3.7 s | 0.64 s | 1 |

Doing without would cost a healthy machine [13% more CPU](memory.md#huge-pages). We did not build two others:

- **Touching the page from Go.** That takes a narrower lock, but a collection could not stop that goroutine, and would stop all the others while it waited.
- **Small pages until a node is busy.** That moves the stall to the moment when it is.

The gain is not only at the start. `bench/trial 160000 10s` carried 166,000 writes a second on that host, and `ae0d34b` 99,000 just after. With no huge pages it had carried 164,000, against 83,000.
Another run of `ae0d34b` carried 150,000, as the host comes and goes. All five had a p99 of over 0.5 s: it was short of processors too.

## The price, and what is left

- The first slow page still stops the node, once in 10 minutes. In the worst case above, that is within a lease.
- One slow page on a healthy machine leaves whatever the node touches in the next 10 minutes in small pages, until the kernel has merged them.
- Only the pages that we touch ahead are timed. Those that the kernel merges by itself are not.
- We have no figure for the CPU that this costs a busy node whose host is only now and then slow. It is a suspect in [the audit's failed `outage`](../docs/audit.md#findings).
- The README's own failure never came again on demand, in 709 starts that followed its steps. So this cause fits the evidence, and is not proven. The test is unchanged.
