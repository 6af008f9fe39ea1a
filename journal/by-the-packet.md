# Replicating by the packet, and what paid instead

Each write touched its shard's cold memory on three replicas, several times on each, and the engine was 36% of a node's CPU. We could do replication's work for a whole packet and
visit shards less often, or keep the visits and stop waiting for each. We built both. Fewer visits saved about 7% of the engine's time, and prefetching between a tenth and two fifths.
Together with [patches](patches.md), they took the engine alone from 17 to 8 µs a write. A whole write, at about 45 µs, got only about 5% cheaper by prefetching, and less at the highest rates, as sockets are still 45% of it.

## Where the time went

At 200,000 writes a second, a write cost 47 µs: 19 in clients' sockets and 17 in the lanes. About 9 of those were replication, and 8 the owner's own work.
No line took 2%, and the top ones were plain loads. On these virtual machines a load that misses the caches takes 150 to 200 ns, but twenty *independent* ones take 8 to 10 ns each.
A sleep of 3 ms is enough to lose much of the caches to other tenants. So there were two ways out: fewer misses, or misses side by side.

## First design: by the packet (f42a999)

| Step | Before | After |
|---|---|---|
| A follower acknowledges | after the sync, a second visit to each shard | the round keeps one list of acknowledgements, and sends it with no visit |
| A leader counts its own copy | a visit after each sync | it compares two positions in the shared log, when a majority has answered |
| An acknowledgement that commits nothing | a flush of the replica and its router | no flush |
| An entry | an allocation on each replica | a value in an array |
| A follower applies | with the next append | 4 KB at a time, or at a tick |

The lanes went from 19.0 to 17.6 CPU seconds in one pair of runs. We had expected them to lose a third. The profile showed why: the misses had only moved. The first touch of a shard
in a round pays for most of its lines, whoever makes it, and a follower that applies late finds the entries' bytes cold too.

**Applying in bulk lost.** Once prefetching was in, two clusters that took turns in one process cost 8.7 µs a write with it and 9.1 without. That is 1% of a whole write.
For it, followers lagged by up to half a second, which failed a seed, and each checkpoint logged 2.5 MB of unapplied entries again, until a special case prevented that. It is gone.

The rest stayed, chiefly as it is simpler. Going by position removed a counter that told one spell on the fast path from another, with a guard that no test could miss.
A leader also now feeds a lagging follower itself, so a slow node no longer puts every shard on the library.

**At first we did not build the last step** ([later we did](#the-last-step-built)): logging a peer's packet as it came, with one acknowledgement for it all. All that is left of replication's messages is 5% of a node's CPU:
encoding, decoding, the check against the log, and counting. The owner must still count by shard, and the follower must still find each entry to apply it, so about half of that could go.
It would take a second kind of record in the log, and acknowledgements that mean nothing without the sender's memory of its packets. Today each is a plain Raft message, which
is what lets [the differential test](differential-test.md) compare it with the library's.

## Second design: overlap the waits (432adf2)

A lane knows all its work before it starts. So before each stage it goes over up to 32 shards a few times, and each pass prefetches what the last pass's memory points at: slot, replica,
owner, pending entry, its tasks, their calls. It is about 270 lines that change nothing, and 14 of assembly for each kind of processor.

We had [tried this before](steady-replicas.md#what-did-not-pay), measured 3%, and removed it. This time each pass was measured alone, by leaving it out in random rounds of one process.

| Left out | Costs, µs a write |
|---|--:|
| All of it | 5.2, on top of 9.0 |
| Before a flush: the replica and all below it | 2.0 |
| of which the entries' bytes / the owner's pending entry and all below that | 0.7 / 1.0 |
| Before messages | 1.2 |
| Before calls: the owner and all below it | 1.2 |
| The client's slot among recent clients; the cached head's value | 0.0 each, so they went |

The earlier try covered the replica and the owner's buffers, but not the calls, their operations or their answers. It was also judged by separate runs, which differ by more than the gain.

## The numbers

`go test ./internal/engine/core -run '^$' -bench Rounds -benchtime 800x` times three nodes' rounds in one goroutine. µs a write, as the median and range of five alternating runs on a shared 8-core virtual machine:

| | 2,000 shards, 400 writes a round | 50 shards, 24 writes a round, cold caches |
|---|--:|--:|
| Before (44e1f98) | 17.0 (10.8 to 18.1) | 19.7 (14.3 to 21.0) |
| By the packet (f42a999) | 15.9 (13.3 to 17.1) | 19.4 (15.5 to 22.9) |
| With patches and the owner's pooled buffers (c059ac6) | 13.0 (12.6 to 16.4) | 15.3 (13.8 to 21.1) |
| With prefetching (432adf2) | 7.7 (7.3 to 9.5) | 15.7 (13.2 to 17.6) |

The second column is a node of a fleet. It has too few shards in a round for waits to overlap, and loses nothing.

Real clusters gain less. These hosts vary by 20% from minute to minute, so the first three rows switch prefetching on and off about ten times a second within one cluster.

| The lanes' CPU | Without | With | |
|---|--:|--:|---|
| 80,000 a second on 5 cores | 9.9 s | 8.0 s | one run |
| 150,000 on 12 cores of a busy machine | 7.1 s | 5.2 s | one run; the whole process 40.8 to 38.5 µs a request |
| 180,000 on 12 cores | 8.8, 8.9, 9.1 s | 8.2, 8.3, 8.5 s | another mode's backlog may have been charged to "without" |
| 200,000 on 12 cores, separate runs | 26.6, 29.8, 33.2 s | 24.2, 26.3, 29.8 s | a write: 48.8, 50.8, 51.6 µs against 49.2, 49.3, 51.1 |

The whole process, switched in the same way on the final code, in µs a request and three runs each:

| On 5 cores | Without | With | A round, without and with |
|---|--:|--:|--:|
| 60,000 a second | 54.8, 49.0, 47.5 | 52.0, 46.3, 44.1 | 1.3 and 1.0, 1.6 and 1.2, 0.8 and 0.6 ms |
| 100,000, which these machines could not carry in time | 34.6, 34.6, 32.0 | 32.5, 34.0, 32.4 | 1.5 and 1.2, 2.8 and 2.2, 13.8 and 11.1 ms |

So we keep it for about 5% of the CPU, and for rounds that are a fifth shorter. At 200,000 the gain in a whole write is within the noise. One reason is `pace`: it batches less as processors come free, so a saving shows as more rounds and packets.
We do not know for sure why the lanes gain less under full load. There each round starts on several cores whose caches and branch predictors the sockets have just used, and no prefetch helps with that.

## Lingering is gone (785210b)

An entry used to wait up to 6 ms for more writes. Switched on and off within one cluster, that now saved 0.5 to 1.4 µs of a write's 39 to 55. A timer, a list in each lane and a setting went with it.

## What else did not pay

- **Prefetching for writing** (`PREFETCHW`), as most of these lines are about to be changed: 8.3 s against 8.3.
- **Fewer goroutines a round**, one for each 160 or 400 units of work and not 48: 5.4 and 5.3 s against 5.2. A single one falls behind at 180,000 a second.

## Two stalls found on the way

A checkpoint restated every shard on one goroutine; the lanes now do their own. And a node whose calls all came straight to their owners counted as resting, and ran four beats' ticks
in one round: every 100 ms, a round took three times as long.

## The last step, built

[A patch](runs/by-the-packet.patch) to cba4f4c has both halves, each with a switch. A follower copies a packet's sections into its log as they came, and its entries point into that copy.
It acknowledges a lane's part of the packet with one message. The owner remembers what each packet held, and goes from that list straight to each shard's count of its followers.

It is the design at its best, and good only for timing: it has no recovery from such a log, and no way to refuse one append of a packet. The patch's `BenchmarkByThePacket` changes the mode at random every 12 rounds
of one cluster, with cold caches. These are the engine's µs a write, as the median round of three runs on an 8-core virtual machine:

| Writes a round | Plain Raft messages | Commit by the packet | Log it as it came | Both |
|--:|--:|--:|--:|--:|
| 200 | 15.3, 14.5, 15.5 | 14.9, 13.7, 15.1 | 14.9, 13.9, 15.5 | 14.9, 14.2, 14.9 |
| 1,000 | 10.7, 10.7, 10.3 | 10.4, 10.6, 10.4 | 10.3, 10.3, 10.0 | 9.9, 10.0, 10.3 |

Both together save from nothing to 8% of the engine, and on the 32-core machine one run lost 2%. That is at most 0.4 µs of a real write's 27, for a second kind of record, a second kind of acknowledgement and a new format. **It lost.**
A follower must still check each entry against its shard and find it again to apply it, and the owner must still visit the shard to answer. [What paid instead](replication-cost.md) was making those visits small.

## What limits it now

The lanes are 30% of a node, and flat. The largest items left are each about 1% of the node: the lock of the store's one tape, a goroutine woken for each lane's reads, and the
nine small allocations of an answer. A write also waits for its owner's own sync, even if both followers have it. We left that, as the owner's sync starts a round trip sooner, and [later found that wrong](own-disk.md).
