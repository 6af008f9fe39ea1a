# Lists

A dispatcher could not ask what is on a van. The only way to find keys was an export, which read the whole store.
The aim was a page of 200 among ten million records in under 100 ms, with no cost to a write. [`list/doc.go`](../internal/engine/list/doc.go) has the rules.

## Where the order comes from

Keys are hashed, so each of 2,000 shards may have the next one. Only the last of these was built.

| Option | Judgement |
|---|---|
| An ordered index on each node | One seek a page, but every write would pay for a second sorted copy of its key, and every move and erasure would have to know of it. |
| A page from each shard, as ordinary calls | 400,000 records for a page of 200, through the rounds. |
| A heap of one cursor for each shard | The fewest records, but a node holds 10,000 packs at once, or 40 MB a page. |
| One page for each node, whose end only falls | The nth shard adds about 1/n of a page, so 667 shards add seven pages in all. Twelve shards' packs are in memory at a time. |

`Store.Scan` was no fit. It needs a snapshot, which is taken inside a round and copies the shard's tape, and its cursors each wait for the disk alone.

## How it is strong

An export has each shard log a barrier, which would be 2,000 synced entries a page. A [stale read's proof](stale-reads.md) is a read index that any replica can ask for,
so a proof that was asked for after the query came makes a strong read. It needs no new message between replicas, and nothing in the owner.
It also makes routing harmless: a node that is wrongly taken for the owner answers rightly, one round trip later.

## Expired and erased records

An idle shard's log does not show that a deadline has passed, and the clock alone can't, as an outage puts deadlines off.
To hide such a record could omit a live one, and to show it could disagree with a read. So the client port reads just those, as it would any others.

The store keeps up to one erased record for three live ones, and they may all lie under one prefix. A page that had to be full would then cost in line with the store.
So each shard passes over only its share of 32,768, and the page ends early. Its `next` would have named an erased record, and is therefore cut to the
shortest text that is above a key from a little earlier. Where keys differ only in their last character, that is still a whole key.

## Measurements

Three nodes and the client shared **two** cores of a crowded machine, so trust the CPU times more than the waits. The store had 2,000 shards and ten million
parcels, from `waybill bench --addr … --aged 10000000 --bare`, and was in the kernel's cache. One client asked for 15 to 30 pages over HTTP.
Each cell has the median wait, and the CPU time of all three nodes together, in ms.

| Page | Unmerged, without gaps | Unmerged | Merged |
|---|---|---|---|
| 200 from a random key | | 146, 251 | 44, 68 |
| 200 that follow the last | 121, 219 | 54, 99 | 35, 54 |
| 1,000 that follow the last | 148, 271 | 85, 142 | 60, 98 |
| An empty prefix, again | 121, 195 | 19, 29 | 18, 24 |
| Only the proofs | 18, 17 | 16, 18 | 17, 18 |

Just after the fill, each shard lay in up to 15 large tables. A node then reads 10,000 packs for a page, at about 5 µs each: half in system calls, a quarter in the index.
So the cost follows the tables that a shard is in, and hardly the records. A page from a random key missed the aim there, with two cores for three nodes.
With the files dropped from the cache, one took 378 ms. Once later writes had caused merges, the slowest of 60 took 73 ms.

**Gaps.** Nearly all those packs have nothing for the page. A segment now remembers the last gap that a list found in each shard, which more than halves a walk.
The guess had been a tenth, but the first shards still read far, and the bookkeeping for 667 shards remains. It costs a page from a new place about 6% in the profile.

**Deletions.** Under a prefix with 400,000 deleted records and eight live ones, eight pages took 48 to 376 ms, and 65 at the median.

**Faults.** Five nodes were paused, killed and had shards moved for a minute, while twelve writers made and deleted keys. None of 4,698 pages omitted an acknowledged record or showed a deleted one.

## Listing a whole store

A million records took 50 s to list and 9 s to export. An export reads each shard once. A list of 1,000 pages proves and visits all 2,000 shards for each page, which is two million visits.
Each visit also read too far. Every node made a full page although a third of it was wanted, and its first shards were read until they alone had filled that page.

**Shares.** Keys are hashed, so some of the shards hold about their share of a page. A node is now asked for its share and a margin of four standard deviations, which is 410 of 1,000 records for one node of three.
While it reads, the node applies the same rule to the shards that it has begun. If a page comes out short because of a share, it is made again without shares, so pages hold what they did before.
In a model of one node's reading, that happened to none of 9,000 queries. Keys that were chosen to lie in a few shards can cost up to four readings and two proofs a page. Messages are unchanged, and an older node obeys the lower limit.

**JSON.** `protojson` took 14% of the asked node's time. A page is now written by hand, with the same bytes.

Three nodes in format 8 and `waybill list` shared four cores of a machine whose load average was near 100, so the waits say little. The store had 2,000 shards and a million bare parcels, in the kernel's cache.
The builds ran in turn on the same files, and their outputs were identical. Reads are the nodes' read system calls. The nodes' CPU includes 0.17 s for each second, which they use when idle.

| The first 100,000 records | Nodes' CPU, s | Reads | Wait, s |
|---|--:|--:|--:|
| Before | 9.3, 9.1, 9.1 | 661,000 | 6.4, 7.0, 6.4 |
| Shares | 5.5, 5.5, 5.6 | 437,000 | 4.5, 4.6, 4.8 |
| Shares and JSON by hand | 5.2, 4.6, 5.2 | 436,000 | 4.6, 3.7, 4.7 |
| Also with `MaxListRecords` at 10,000 (not kept, one run) | 1.7 | 80,000 | 2.2 |

| All million | Nodes' CPU, s | Client's CPU, s | Reads | Wait, s |
|---|--:|--:|--:|--:|
| Before | 84 | 11 | 6.9 million | 58 |
| Now | 48, 49 | 12, 12 | 4.5 million | 45, 54 |
| Export | 5.1, 6.6 | 2.2, 2.3 | 28,000 | 5.9, 5.9 |

So the gap is narrower, and far from closed. A page with no records still costs the nodes 24 ms, which is half of what a full one does. What is left:

- Pages of 10,000 would cut the nodes' CPU to a third. The manual promises at most 1,000 whatever `limit` says, so a client would have to ask for more in a new way.
  An older node fills its page by insertion, in a time that grows with the square of the limit, so such pages should wait for a finalized upgrade.
- The client takes 11 µs a record to decode and print. The command [now prints while the next page is made](runs/ways-in.md#two-changes), but the nodes still wait while it decodes. Pages in protobuf might save half of that, which is a guess.
- A page still makes two reads for each shard, where about one was expected. We did not find out why.

## What went wrong

- Lists first got a tenth of the processors whenever those ran short. They made them run short by themselves, and a node without writes took 600 ms at p90. It must now have writes too.
- A node whose readers were all taken let the query time out, and was then avoided as a dead one. That piled its shards on the others. It now declines after a second.
- Pages waited in one queue, so one token's flood kept all others out. Each name now has a line of its own, of which only the first waits for a place. A limit of one page for each name would have left places empty behind a gateway.

[An independent test](runs/lists-and-diagnosis.md) has figures for that, for a slow disk, and for the writes beside lists.

## Not measured

- Up to four readers share a query on a calm node with eight cores. No node here had more than one.
- What lists cost the writes beside them on a quiet machine. At 3,000 writes a second, the p99 was 89 and 167 ms alone, and 137 and 32 ms beside four listers: all noise.
- A store far beyond memory on a slow disk. There a page from a new place needs thousands of reads on each node, and a filter of prefixes in each table would be the next step.
