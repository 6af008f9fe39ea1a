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

## What went wrong

- Lists first got a tenth of the processors whenever those ran short. They made them run short by themselves, and a node without writes took 600 ms at p90. It must now have writes too.
- A node whose readers were all taken let the query time out, and was then avoided as a dead one. That piled its shards on the others. It now declines after a second.
- Pages waited in one queue, so one token's flood kept all others out. Each name now has a line of its own, of which only the first waits for a place. A limit of one page for each name would have left places empty behind a gateway.

[An independent test](runs/lists-and-diagnosis.md) has figures for that, for a slow disk, and for the writes beside lists.

## Not measured

- Up to four readers share a query on a calm node with eight cores. No node here had more than one.
- What lists cost the writes beside them on a quiet machine. At 3,000 writes a second, the p99 was 89 and 167 ms alone, and 137 and 32 ms beside four listers: all noise.
- A store far beyond memory on a slow disk. There a page from a new place needs thousands of reads on each node, and a filter of prefixes in each table would be the next step.
