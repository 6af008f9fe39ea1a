# One slow shard holds up no other

**The problem.** A client set a shard aside only after a refusal that lasts, such as `NO_OWNER` after 4 s. A shard that answered late, or said `OVERLOADED`, kept its places.
Its writes soon held all of them, and then the queue. So a fault of 2% of the load stopped a hub server altogether.

## Go

A request that is out cannot be called back, so some places must stay free beforehand. A lane may hold seven places for each that is free, and one for each once its oldest write is 0.5 s late.
Alone, it so gets seven eighths of the window, or half. Several slow lanes leave less, but some, as long as they are fewer than the places. A slow lane always gets an equal share, so a busy client does not starve a distant shard.
Further writes wait on the bench in their lane's order, and so does a write that waits for another lane. They fill the queue only for calls to their own shards, up to twice the client's bounds.

| Weighed | Why not |
|---|---|
| Set a lane aside once it is late | A burst fills the window before anything is late. |
| A fixed share for each shard | A client with one hot key would lose most of its window. |
| Let other shards pass `MaxInFlight` | The bound is promised, and nodes rely on it in an overload. |
| Keep a part of the queue free | A program may count on `MaxQueued` writes to one key. |

A client that writes to one shard as fast as its window allows has an eighth fewer writes in flight, and half if a write takes over 0.5 s. A client with one or two places is left as it was.

## Batchers and outboxes

Their machine limits the ids that have no answer. Lanes whose last three calls have settled nothing now count for half of that limit at most.

Two wider rules were tried. In the machine's random test, each let more writes end as expired without having been sent, probably because more ids were out when a disaster came. This is the count in its worst mix:

| Rule | Writes |
|---|--:|
| Before, and with the rule that was chosen | at most 108 |
| A lane counts as slow from its first failure | 133 |
| The same, and [lanes take turns at new ids](runs/lanes-take-turns-at-ids.patch) | 151 |

A lane that answers late and never fails needed [a rule of its own](bugs/slow-shard-keeps-all-ids.md), which lets the other lanes pass the limit by half.
It was tried for lanes of any length, and for those of over 16 writes. Neither doubled, lost or reordered a write in the random test, but both passed some of its bounds on writes that expire unsent.
These are the counts in 3,000 seeds of four mixes that had passed a bound, each with 80,000 to 110,000 writes:

| Which lanes can be late | | | | |
|---|--:|--:|--:|--:|
| None | 215 | 11,794 | 311 | 1,559 |
| Those of over 16 writes | 239 | 11,722 | 311 | 1,562 |
| All | 236 | 11,748 | 333 | 1,592 |

Most of that may be chance, but a tenth more in one mix may not be. So only lanes of over 64 writes can be late, and a device with a short queue behaves as before.
The bounds still hold, but say little of the rule, since that test's lanes are short. A second random test has long lanes, with lost messages and restarts and no disaster.

The queue of asynchronous writes has a second pool of 10,000 places. A write uses that if the first is full, most of the 16 oldest writes wait for one shard or [for slow ones](bugs/two-dead-shards-close-the-spare-queue.md), and it changes no such shard.
TypeScript's `room` takes the write's key for this.

## What is left

- A caller that makes a write to the slow shard still waits for room, so a program with one producer stops there. Go's gets `ErrQueueFull`.
- Plain writes in Java, Python and TypeScript keep their order across shards, as is promised. So they wait for a slow shard until it is stuck.
- Reads of a slow shard take places in Go as before.
- A batch is answered as a whole, so a write waits for those of a slow shard that share its batch. Only a shard with a backlog is sent by itself.
