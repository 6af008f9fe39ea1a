# Settings that change while a cluster runs

**Problem.** Replicas and `keep-outcomes` could change only by a restore, and owners ignored distance: between regions a write took 24 to 115 ms, by where its key happened to be owned.

**Choice.** The settings are in the map, and one table (`cluster.Options`) gives both the founders' flags and `waybill config`. Nodes hear of a change at different times, and no answer may depend on their agreeing.

## Keeping outcomes

Only an owner reads `keep-outcomes`, to move `KeptFrom`, which it logs. Look-ups, fences, notes, cursors and the store go by the logged number, which never falls. So owners that disagree can only keep more or less.
The window, and so the horizon that refuses old ids, never changes. Claims are ordinary records and revocations have their own dates, so neither rests on this setting.

Our first guess was that this was all. But the rule took `KeptFrom` to trail by its whole span already, and let only cluster time hold it back.
After a raise from 1 h to 10 h, a clock that leapt a day ended the wait, and new outcomes went after an hour. An expired id also lost the result that its answer should carry.

| Option | |
|---|---|
| Log the span with each entry | Exact, but every entry pays for it |
| **Work it out from the times** | Chosen. The time, less `KeptFrom` and [all gaps](bugs/raise-counts-a-second-gap.md), is what has been kept. While that is short of the span, `KeptFrom` stands still, and each new gap joins the last. |

Keeping less needed no code. The surplus looks like time that did not count, so it is leapt one new span later. We kept that, as it lets an operator undo a slip.

An outbox's search needs no word of a change, as [the owner looks through all that it keeps](bugs/old-outbox-backup.md).

## Replicas

Shards could already follow a placement of any length. The planner lacked only a way to shrink. Two other rules had taken the number for a constant:

- A restored or recovered shard serves only once it has nearly all its replicas. Going from 3 to 5 would have closed every shard of a restored cluster until its copies were done. The map now remembers what each generation had to reach.
- A node needed a majority of `replicas` to tell the time. With 4 of 4 nodes, half told none. The simulator found that in its first 300 seeds.

A shard passes through 4 replicas. Placing both newcomers at once would shorten that, but they are promoted one by one anyway, and the planner's bounds are for one copy of a shard at a time.

Of 4,000 further seeds with random changes, one failed, for an older reason. A node was destroyed just as it started, before it had heard a peer. That peer took it for the other side of a fork, also once it was removed, and would never delete its own replica.

## Owner zones

| Option | |
|---|---|
| Each owner hands over by the zones in its map | Needs no balancer. But all shards would move in one second, unevenly, and nodes with different maps would pass them to and fro. |
| **The balancer reorders placements, and replicas use the zones only to rank successors** | Chosen. 667 shards of 2,000 left a region in about 9 s, and nothing was copied. |
| Choose the zones by measured round trips | Not built. The right ones depend on where the clients and the processors are, which the operator knows. |

## A region's return

A node that had only been cut off never ceased to call itself ready. So each shard went back as soon as its own replica had caught up, all within a second, while the node was busy with the rest and its region's clients sent their backlog.
It could even find itself slow for that, as only a node that is not ready is excused.

Now it is ready only when all its replicas have caught up. Each shard then has one turn in up to 10 s. A ramp from the moment of readiness would start again whenever that flickered, and starve the last shards. Turns need no state.
Shards that nobody has used go at once.

We did not warm the cache before a transfer. Only owners keep heads, so a follower would have to follow every entry to keep them true, and on an old store nearly every write is cold anyway. At the slower pace each shard is warmed as it arrives.

[The runs](runs/three-regions.md) have the figures.

## `DEGRADED` after `init`

On one core with eight busy loops, nodes started unevenly and the early ones won most elections. `init` returned while those shards were passing to their preferred owners, and a new owner can't vouch for its followers at once.
`init` now waits for that too. We saw it in the one such run before, and in none of four after. With 20 busy loops, nodes lose their leases, and `status` is right to say so.
