# What an owner touches for one write

From a round's input to its answer, a write cost the owner's node 9.0 µs, of which under half a microsecond was arithmetic. It followed pointers through some forty objects, visited
its head twice, and made nine allocations or more. We could have prefetched those chains further. We changed the data so that they are gone: a call carries a flat summary of itself, a write changes
its head once, an answer is bytes from the start, and a new key is known to be new without a read. **That part of a write now costs 2.7 µs.** Its floor is about 1.

## The figures

The standard load at 250,000 writes a second on 12 cores, in huge pages. Each column is one profile of 5 s (`perf record -a -g`), with every sample counted under one stage. They were taken a minute apart on a shared machine.

| µs a write | Before (1a447ef) | After (bd23eda) |
|---|--:|--:|
| Admitting, judging and evaluating | 3.73 | 1.23 |
| Prefetching for that, and for the answer | 0.88 | 0.59 |
| Answering at the commit | 1.39 | 0.23 |
| Encoding responses afterwards | 0.57 | 0.02 |
| Reading heads and completion records from the store | 1.24 | 0.06 |
| Routing and forwarding | 0.67 | 0.42 |
| Strong reads | 0.41 | 0.09 |
| Forgetting clients | 0.05 | 0.05 |
| | **9.0** | **2.7** |

Not all of that is this page's. The same hours brought fewer lanes, and a port that decodes on demand. And about 0.25 µs of hashing and packing moved to the port, where the request is warm.
In small pages the first column was 11.4.

    go test ./internal/engine/owner -run '^$' -bench Write

That times an owner alone, with warm caches: 0.39 to 0.46 µs for an add, 0.44 to 0.49 for a scan, and 0.25 for an add to a hot counter.

## The roofline

A write must be judged, evaluated and encoded, which is that benchmark's 0.45 µs, and be copied to its client, which is about 0.1. It must touch its call, its shard, its head, its client's latest record and its entry.
By a count from the code, those are now about 46 lines when it is decided, and 20 when it is answered. [Overlapped](roofline.md), a line takes 8 ns, so they come to 0.5 µs. **The floor is about 1 µs, and we are 2.7 times above it.**

The gap is flat. Prefetches take 0.6 µs, at 12 ns a line. The code runs at less than half its warm speed, and no line of it takes over 0.1 µs. We believe that it is cold too,
as the kernel has the processor between rounds, but had no counters to show that. Forwarded calls, a twelfth of all, take 0.4.

## A brief of the call

A decoded write with two operations is a dozen objects, which lie in the cache of the processor that read the socket. The lane read them three times: for the format, for the fingerprint and to evaluate them.

The fingerprint's input was already a flat encoding of the key and the operations. So the port now makes it once, inside the call, with the hashes of the key and the client (`call.Brief`).
The evaluator reads those bytes (`operation`), and a lane reads nothing else of an ordinary call. The key's one hash picks its shard, and names it in the cache together with a keyed one.

## One visit to the head

A head with pending writes was *pinned*: copied out of the cache into a map, with an applied and a pending version, and copied back at the commit. The commit cost six levels of pointers.

| Option | |
|---|---|
| Cheaper pins, in a flat table | Still two visits, and four more lines at the commit. We estimated 0.3 µs. |
| The cache has the latest head, and a read waits for the writes before it | No second version at all. But a page of history, a trim and a waiting reader all reason about applied state. |
| **The cache has the latest head, and each entry keeps the heads as it found them** | Reads see what they did. The commit touches no head. |

Only the last was built. A cached head carries the number of its last entry. If that is applied, which is nearly always, the head is the applied one. Otherwise the oldest pending entry that changes it has that.
The cache may still forget anything, since the same copies and the entries' writes rebuild a head. The simulator's cache forgets up to nine times in ten.

Each lane has a cache of its own, without locks. **The price:** a node whose busy shards all fall into one lane has only that lane's share of the memory.
We kept the index and the ring, and so two misses. Both are prefetched, and slots of one size would not hold [large records](patches.md).

## Knowing that a key is new

About one write in fourteen is a record's first. It went to another goroutine to read the store, and came back a round later. That cost about 15 µs, mostly because the store first indexed all that the shard had applied since the last checkpoint.

A record exists only if a finished checkpoint has it, or if it was created after that one began. The store's filters answer the first at once. For the second, a lane keeps the hashes of the keys that
its owners have created, in two sets that turn over with the checkpoints (`owner/created.go`). A new owner doesn't trust them until two checkpoints have begun. A new key now costs about 1.5 µs, and no wait.

We first searched the pending entries before asking, as keys were noted only once applied. With 16 shards and a deep backlog that search took 0.36 µs a write, and it grows with the backlog. They are now noted as they are decided.

## Answers as bytes

An answer was up to eight objects. It was encoded for its completion record, and again for its client. The evaluator now writes the bytes of the message, and they go unchanged into the entry, to
the port and through a forwarding node (`api.Encoded`). A record that is read goes straight to bytes too, where it took three maps.

A read of a record is done as it arrives, while its head is prefetched, and only its answer waits for the majority. That is as strong: the confirmation proves that this node was the owner when the read arrived.
Answers wait in a *batch*, which is an entry or a heartbeat's worth of reads. A batch of a few calls is one piece of memory.

## Prompt retries

A retry of an applied write asked the store. With the bad links of the standard load that took 0.24 µs a write, and a goroutine's wake. Each lane now copies its completion records to a ring, in order,
and a client's slot points at its latest (`once/records.go`). That costs 0.02 µs, and leaves 0.05 for the older retries.

So the gain is under 1% there. We kept it for storms. With 15,000 retries a second, half a second old, beside 30,000 writes, on one 8-core virtual machine, in turn:

    waybill bench --rate 30000 --scanners 500 --hubs 100 --retry-rate 15000 --retry-age 500ms

| | From the store | From the ring |
|---|--:|--:|
| µs a write | 65, 68, 81 | 63, 60, 71 |
| A retry's median, in ms | 6.9, 7.2, 9.6 | 4.3, 4.4, 5.7 |

With the ring, two of the simulator's fixed scenarios of overload missed their limits narrowly: a goodput of 79% where 80 is asked and 81 had been reached, and a wait of 10.5 s for 10.2. We did not land it then.
Over 47 such scenarios, 8 missed without it and 6 with it, so those two lie within the noise of their limits. We landed it after other changes to overload, with which they passed.

## Many operations, and large records

Each operation searched the head from its start, and applying the patch did so again: 64 adds took about 55 µs on a busy machine. A search now starts after the last field found, and the patch at the first. They take 8.

An add to a record of 25 KB takes an owner 1.3 µs if the record is hot, and 3.6 if it is cold, as the entry copies it once.

**We first made that worse.** The copies went to the end of a slice that grew by doubling, and fields were now searched in the cache's cold memory, where a copy had used to warm it.
Adds to 2,000 such records cost 107, 76 and 84 µs, against 96, 74 and 64 before. The owner's own benchmark had one write to an entry, and missed it. A batch now borrows buffers, and a large head is prefetched.

    go test ./test -run '^$' -bench Add/2000 -benchtime 1000000x

| µs of the nodes' CPU for `add 1`, on one 8-core virtual machine, in turn | 1a447ef | After, with all else that had changed |
|---|--:|--:|
| 2,000 small records | 37, 36 | 28, 30 |
| 2,000 of 25 KB | 59, 57 | 40, 41 |

Runs of 200,000 adds gave ratios of 1.8 and 2.2. They seem to include the aftermath of making the records: a profile of the steady part showed only 5 µs between the two.

## Not built

- **Confirming reads by the packet.** A follower's node could say in every packet that none of its terms has changed, which would confirm the reads of all shards with no message for any.
  With two reads a write, heartbeats were about 3 µs of a read's 5 in the lanes, and of some 20 in all. That is 1% of the standard load, for a second way to confirm a read.
- **A log of recent clients for each shard**, searched from its end, in place of the table. It touches one line too, and a hot shard would need the table as well.
- **One arena for a lane's entries.** Shards' writes interleave within a round, so each entry would have to be gathered again.

## Checks

Seven planted bugs are new or moved here. They rebuild a lost head from one entry, keep no head for reads, let a warm-up overwrite a pending head, answer a retry from a pending record, and take a key for new in three wrong ways.

Moving the old ones showed that one had long been caught for the wrong reason. It let held writes fill an owner's places, which had ceased to matter when admission stopped counting them. The one seed in 6,854 that "caught" it failed without it too:
[forwarded calls kept their own loss going](bugs.md#forwarded-calls-kept-their-own-loss-going) (seed 4000000000000006854, at 1a447ef). A hunt only compares the name of the broken promise, and "the cluster mends" is a broad one.
That bug, and one that took 12,000 seeds, now have scripts.
