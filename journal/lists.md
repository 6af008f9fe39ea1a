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
