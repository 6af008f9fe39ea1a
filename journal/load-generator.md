# The load generator

The load generator must check every answer, and half an hour of the fleet's load is 450 million writes. Keeping them would not fit in memory, so it keeps 8 bytes for each parcel and each counter,
built so that a lost or doubled write can't cancel out. The second part is about the generator's own garbage collector, which put 15 ms into the p99 that it was measuring.

## Checking every answer without keeping it

Half an hour at 250,000 writes a second is 450 million writes. A list of them
would not fit, and one with pointers would keep the collector busy. These choices
were made by reasoning, and no alternative was built.

**Parcels.** A move needs the state to move from, and the scan before it may be
slow. Waiting for that scan would close the loop, and sending regardless would
make moves fail. So a write passes over a parcel that has an open write. Each
answer is then known in advance, and a parcel takes 8 bytes: two counts, the open
write, and a 32-bit digest of its history. The price is that this load never has
two writes racing on one parcel. Only the counters race.

**Counters.** A final sum misses two adds that return the same total. Keeping
and sorting the totals would find that, at 16 bytes an add. Instead, an add of
`a` that returns `t` contributes `h(t) - h(t-a)` to one sum for its counter. If the
totals fit one order, all but `h(final)` cancels out. That is 8 bytes a counter,
in any order of answers, and the sums of several processes simply add. It says
which counter is wrong, but not which add: that takes a trace.

**Overload.** An arrival that has to wait is stored as its due time alone, and
gets a key when its turn comes. With 300,000 writes a second offered and 28,000
taken, two million arrivals were waiting at the end.

## The generator's own collections

Against a fake that answers at once, p99 should be a millisecond or two. It was
15 ms, and `GODEBUG=gctrace=1` put the slow seconds at the collections. Each takes
25 ms or more on 7 cores, for 85 MB of live heap and 6,000 clients, and they came
every 1.5 s.

    go test ./internal/verify/load -run '^$' -bench Generator -rate 150000 -duration 25s -load-cpus 0-6 -fake-cpus 7-11

These are single runs of 15 to 30 s **on a machine that was shared with other
work**. Runs in which it was saturated, with waits of seconds, are left out. They
show a direction and no more, and should be repeated on an idle machine.

| Way | Rate | p99 | p99.9 | Memory |
|---|--:|--:|--:|--:|
| `GOGC=400` (48b9784) | 150,000 | 15 ms | 33 ms | 0.5 GiB |
| the same, four more runs | 100,000 to 120,000 | 16 to 67 ms | 41 to 142 ms | 0.5 GiB |
| collections forced as often, with no heap goal (two runs) | 120,000 | 25, 49 ms | 38, 75 ms | 0.5 GiB |
| `GOGC=4000` | 150,000 | 13 ms | 59 ms | 3.1 GiB |
| forced every 15 s, on untouched pages (a busy machine) | 120,000 | 160 ms | 270 ms | 3.5 GiB |
| **forced about every 12 s, on pages touched beforehand** | 150,000 | 11 ms | 68 ms | 3.2 GiB |
| the same, two more runs (a busy machine) | 100,000 | 62, 662 ms | 144, 765 ms | 2.2 GiB |

The third and fifth ways were never committed. The first is still there: set `GOGC`.

The wrong guess was that assists, which the runtime demands as the heap nears its
goal, caused the stalls, so that a collection with no goal would pass unnoticed.
The assists' CPU time stayed the same, about 60 ms a collection. What is left is
to collect seldom: in the quietest run, the seconds sampled without a collection
had a p99 of 3 to 7 ms.

A large heap brought two troubles of its own. A first touch of a page took 1.8 µs
in this virtual machine, and up to 8.7 µs, so the heap is now touched before the
clients connect. And the first collection under load took about twice as long as
the second (66 against 28 ms in the quietest run), so it now falls in the warm-up.
That last change has not been measured.

Rare collections favour p99 and may harm p99.9, and the evidence for them is
thin. The generator's lateness is reported with every run so that this shows.

The generator used 30 to 35 µs of CPU a write, a third of it in system calls: with
2,700 connections from hub servers there is little to batch. That suggests 11 or 12
cores for 350,000 writes a second, but the most that has been sustained is
150,000, on 7 cores.

## Making it cheaper

Once a node cost less than its load, the generator set the figures. It filled 8 cores at 230,000 writes a second, and a collection every 9 s put 100 ms or more into the p99 of its second.

| On 8 cores of a 32-core machine, one run each | µs a write | Garbage a write | A collection, at 310,000 a second |
|---|--:|--:|--:|
| Before (1a447ef), at 200,000 | 36 | over 2 KB | |
| Cheaper look-ups (b1d9748), at 300,000, when clients gather | 26 | 2.1 KB | every 9 s |
| Memory used again (f364895), at 310,000, when they do not | 25 | 0.6 KB | every 34 s |

- A look-up in one of Go's maps follows up to four pointers, and with 6,000 clients in a process each is a miss. Five maps became tables of one array.
- The clock that counts through sleep takes a system call. The library now reads Go's two clocks, and asks again each second, or when they drift apart, as they do in a sleep.
- The heap is in huge pages. At first that made things worse: after the early collection the runtime gave the unused room back, and each page was then faulted in again under load. A ballast now holds it until then.
- The library uses an asynchronous request's memory again, with its operations inside, and decodes an answer in one piece. That is for real hub servers too: a pipelined write
  in `go test ./client -bench WriteAsync` took 3.6, 3.7 and 3.9 µs on an 8-core machine, and then 2.4, 2.8 and 3.1. That includes the port's gain.

The load and its checks are the same. On 20 cores, 500,000 a second kept 11 to 13 of them busy, before the last step.

The kernel is now 10 of the 25 µs, and the rest is misses spread over seventy functions. A collection still stalls the clients for 50 to 150 ms when the generator's cores are nearly full.
We did not give the clients a poller of their own: it would spare the nodes their wake-ups, and so make the load easier.
