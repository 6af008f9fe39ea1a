# Speed: each bottleneck in turn

The first working version cost about 240 µs of CPU a write, and passed 37,500 writes a second on 12 cores. This page follows the bottleneck from there, in order: the store, a goroutine for each connection,
Raft's cost for each entry, and memory. Each step names what was tried and links to its own page. It ends at 23 µs and about 387,000 a second.
A *round* is one pass of a node over all its shards, and an entry *lingers* when it is held back so that more writes can join it.
[One table](gains.md) says what each change gains by itself.

The number is acknowledged writes a second on 12 cores, with p99 at or under 50 ms. The
final figures, with their commands, are in [the runs on one machine](runs/one-machine.md).
The figures here are the working ones that decided things: single runs of 15 to 24 s of
`waybill bench --rate R --server-cpus 0-11`, with profiles from `/debug/pprof/profile`.
"Busy" means a shared 32-core Xeon, where only CPU a write means anything. "Idle" means a
32-core AMD EPYC virtual machine with nothing else on it.

## Rounds, before any measurement

A shard sees about 100 writes a second, so nothing batches within one. The node therefore
works in rounds over all its shards: one log record a lane, one sync and one packet a peer.
The alternative was a goroutine and a mailbox for each group of shards. It was not built.
Rounds make the whole node one deterministic function, which the simulator needs, and they
need no locks around leases or routes. Their price showed later (step 4).

Three savings were built in from the start, on the measurements made before the design:
our own encoding of Raft's messages, no messages that only announce a commit, and leases
between nodes in place of quick heartbeats between replicas.

## 1. The store: 158 µs a write

The *baseline*, the first working version, is commit e4eaa77. On the idle machine it passes at 37,500 writes a second, with 240 to 249 µs
a write and 470 MiB a node; a03dec3 passes at 120,000, with 77 µs and about 1,000 MiB.

At the baseline, 60,000 a second, busy: Pebble's memtable took 24% of a node's CPU
and its flushes and compactions 15%, with three keys a write on three replicas. Buffering,
sorting and packing took the store from 23.6 to 2.7 µs a replica: see [store.md](store.md).

## 2. A goroutine for each connection

Waking a goroutine for each lone frame cost 20 to 29 µs a request. Paced pollers cost 11
to 19: see [client-protocol.md](client-protocol.md). With steps 1 and 2, a write cost 63 µs at 120,000 a second (busy).

## 3. Raft's cost for each entry

Raft and the code around it were then the largest item, at about 37 µs an entry over three
replicas, where a loop with warm caches had measured 17. The profile's hottest lines were
plain loads, such as a log's first index: 2,000 groups do not fit in any cache. The cost
is for each entry and not each write, so the way out is fewer entries.

An entry may now **linger** for more writes, and a read rides on a lingering entry instead
of asking for its own confirmation.

| Idle, each node on 4 cores unless stated | Writes/s | µs a write | p50 ms | p99 ms |
|---|--:|--:|--:|--:|
| No lingering, 1 ms rounds, all nodes on all 12 cores | 150,000 | 75 | 51 | 128 |
| 25 ms, 1 ms rounds | 150,000 | 64 | 31 | 63 |
| 20 ms, 2 ms rounds | 150,000 | 65 | 34 | 72 |
| 15 ms, 4 ms rounds | 150,000 | 60 | 35 | 67 |
| 16 ms, 2 ms rounds | 125,000 | 74 | 28 | 53 |
| 22 ms, 1.5 ms rounds | 125,000 | 72 | 31 | 54 |

The first row differs in two ways, so it overstates the gain in latency. The others are
within noise of each other. We kept 22 ms and 1.5 ms.

**Flushing at once against pacing.** Lingering buys throughput with latency, so it must not
happen when there is CPU to spare. A fixed linger was never shipped. Package `pace` follows
the use of the processors that the node may run on: no wait at all when nearly idle, 1 ms
rounds up to 60% busy, and the full linger from 75%. It first began at 45%, which gave a
p99 of 31 ms at 75,000 a second. From 60%, 62,000 a second had 19 ms in one run, but the final runs at 60,000 had 25 to 29: that load
sits just at the threshold, so the goal of 20 ms is missed. At 10,000 a second
(busy), 1 ms rounds cost 243 µs a write at a p50 of 7.8 ms, and 3 ms rounds 224 µs at 13.8 ms:
on one machine, slower rounds buy little. Between machines they buy much: see [fleet.md](fleet.md).

## 4. Nodes that preempt each other

At 150,000 a second p99 was 276 ms with cores to spare. Three processes each ran 12
threads on the same 12 cores. A round waits for its slowest lane, and the kernel kept
taking the processor from one.

| Idle, 150,000 a second | p99 ms | Rounds over 16 ms, of about 5,000 |
|---|--:|--:|
| 12 threads a node on 12 shared cores | 276 | 74 |
| 6 threads | 67 | 2 |
| 4 threads | 69 | 2 |
| 4 cores of its own for each node | 72 | 4 |

`dev` and `bench` now give each node its share of threads, with enough for one node's death.
At 125,000, sharing (43 ms) beat separate cores (54 ms), as a node can borrow during a
collection. **Anyone who starts several nodes on one machine by hand should set `GOMAXPROCS`.**

## 5. A hot counter stopped at 86,000 a second

The processors were half idle. A router counted a forwarded call against its bound until
all earlier ones had been answered. One write that the owner held for a second, waiting for
its predecessor, made 32,000 answered ones look open, and the rest were refused as overload.
Counting only open calls (e6e892c) let 120,000 through.

## 6. Crude clients under overload

At three times the best rate the library's clients got 259,000 writes a second through.
Clients that resend every 50 ms got 37,000: eight in nine requests were copies, and each
took a place at the gate and a search of the store. A stream that has repeated itself now
has its copies answered at the door, by a hash of their bytes (`internal/transport/server/copies.go`).
That raised 28,000 to 61,000 (`--rate 372000 --crude 1`), which is still a miss. By then the
generator, on 16 cores, runs 13 s late making the copies, so the test can show no more.
That was partly a bug in the generator: see [storms.md](storms.md#crude-clients-and-overload-together).
Crude clients at a rate that the cluster can take lose nothing, as few writes wait 50 ms.

## 7. The second pass: from 64 µs to 35

After step 6, one node's profile at 150,000 a second was clients' sockets 33%, Raft 26%, the owner 17%,
the store 13% and collection 11%. Collections and Pebble's compactions set the tail, so that a rate which
passed for 15 s failed over minutes. Each part has its own page:

| Change | Gain, in µs a write |
|---|--:|
| [Replicas do without the Raft library](steady-replicas.md) in the ordinary case, and entries linger half as long | about 12 |
| [Heads leave Pebble's compactions](store.md#heads-packed-and-merged-in-tiers), and [the caches wait less for memory](memory.md) | about 5 |
| [Huge pages](memory.md#huge-pages) | about 5 |
| [Requests are decoded in place, and share packets](client-protocol.md) | 1 to 3 |

They were measured apart, on a busy machine, and the rest of the gain is the higher rate itself, which batches better.
On the Xeon, 220,000 a second then passed for 20 s at 35 µs a write. 250,000 had a p99 of 62 ms over 45 s,
with the generator's ten cores nearly full. With short events, 210,000 held for ten minutes at a p99 of 33 ms. Offered more, the cluster takes over 400,000.

## 8. The tail: fresh pages, and pacing too soon

Looking into [a hot shard](hot-shard.md) found two costs that every load paid. The first touch of a huge page stalled a round for 4 ms or more,
and lingering began at a load where it no longer saved CPU. Pacing now runs from 75% to 90% busy, and an entry lingers for 6 ms at most.
On the Xeon, 250,000 a second then held for 75 s at a p99 of 40 ms, in one run. Its worst seconds were the start and the generator's collections:
in a trace of 14 s, no round of two nodes stalled for 9 ms, although each collected four times. So we did not go on to reuse packets or to split the store's buffer,
as collection took under 1% of a node's CPU in one profile and waiting for locks 2% in another. On the slower EPYC, 250,000 still fails.

## 9. From the roofline: from 45 µs to 23

After step 8 the profile was flat, and the best rate was about 220,000 a second, level with batched PostgreSQL. One node's profile was 39% clients' sockets, 37% lanes and 24% the rest.
We wrote here that the next step would be fewer connections for hub servers. That was wrong: it was [built, and lost](fuller-packets.md).
What helped was to work out [the least that a write can cost](roofline.md). The kernel's part was at its floor, and our own code was ten times above its own, nearly all in waits for memory.

| Part | What changed | Its own page measured |
|---|---|---|
| [The owner](owners-data.md) | flat calls, and one visit to a record's head | 9.0 µs to 2.7 |
| [The port](port.md) | fetching ahead, and one pass over a request's bytes | 6.4 µs to 2.6 |
| [Replication](replication-cost.md) | each visit to a shard touches less | 6.9 µs to 3.2 |
| [The store](store.md#towards-the-floor) | what its profile showed above its floor | over 6 µs to 3.8 |
| [Threads](threads.md) | CPUs of its own for each node, and a short round on one goroutine | 12 to 15% less |
| [Memory](memory.md#huge-pages-by-default) | huge pages without their stalls | 40.7 µs to 36.5 |

These overlap, and do not add up. [Another page](gains.md) has each commit by itself. Together they took the best rate to 387,000 a second, 1.7 times that of batched PostgreSQL.
At 200,000 a second, in alternating runs, a write went from 52 µs to 38 and p99 from 59 ms to 23.

## What did not pay

- **Huge pages**, at the first try: 55.3 µs against 56.2, on an EPYC. We concluded too much from that: see step 7.
- **Rarer collections** (`GOGC=1000`): no better p99. A collection slows about a tenth of a
  second of writes, so even one every few seconds decides the 99th percentile.
- **Logging commands instead of effects**: see [effects-or-commands.md](effects-or-commands.md).
- **Prefetching** each round's shards saved 3% ([steady-replicas.md](steady-replicas.md#what-did-not-pay)),
  and **io_uring** nothing ([client-protocol.md](client-protocol.md)).
- **Other numbers of threads.** At 210,000 a second on the EPYC, 4, 6 and 8 a node gave a p99 of 52, 61 and 51 ms, in one run each.
- **A raw system call for polling** (531ab96, since removed), to spare the runtime's monitor thread, which takes 9% of the CPU of 24 lightly loaded
  nodes. At 3,000 a second it gave 353 and 371 µs a write, against 376 and 309.
- Spreading a checkpoint over its interval went in together with other changes, and its own gain was not measured.

## What limits it now

At the best rate a write costs 23 µs, where [the floor](roofline.md#the-sum) is about 9. The limit is the wait and not the processors: at 444,000 a second the nodes still apply every write,
with a p99 of 53 to 92 ms. Part of that wait is [bought on purpose](threads.md#the-pacer), to fill packets. Fed by eight gateways, whose packets are full anyway, a write costs 15 µs.

Those are trials of 15 s. [Ten minutes at 320,000](runs/one-machine.md#ten-minutes) had a p99 of 105 ms, and we have not found out why. That is where to look next.

At 200,000 a second the aim was 30 µs at a p99 of 20 ms, and **we missed it, with 36 to 39 µs**. A node with room does not wait for company, so most requests have a packet of their own,
and it makes about 800 rounds a second. The same writes through gateways cost 20 µs. [A longer delay](runs/one-machine.md#at-200000-a-second) brings the cost to 29 µs, but p99 to 33 ms.
We left the pacer as it is, since it spends only processors that would stand idle.
