# Details of requests

These are the finer rules and timings of batches, lists, feeds, follow-ups, changes and expiry, as they stood in version 1.3.0. [The manual](../../README.md#read-on) has what a user needs, and is the one that is kept up to date.

## Limits

| A frame, or over gRPC a write or a request for changes | 1 MiB |
| A [batch](../../docs/clients/writing.md#batches) | 1,000 writes, ids or keys, in 2 MiB |
| `last` in a batch of keys | 1,000 |
| Any other request over gRPC, which no legal one needs | 4 KiB |

The libraries add to a client's name, so theirs may have 111 bytes. In Go, calls to a shard that has no majority count towards `MaxQueued`, so give calls deadlines.

## Lists

Tokens' names take turns, so one that floods a node with lists can't keep the others out.
A page from a new place reads 4 KiB from each table of each shard, up to 30,000 reads among ten million records. If the store is far larger than memory, the disks set its time.
The pages that follow it skip most of those.

Deleted records take up room until the store next merges their tables. A page passes over some 30,000 of them on each node, and then ends early.
Its `next` is then as little of such a key as it takes to get on. [The journal](../lists.md) has the measurements.

## Stale reads

| `max_stale` | Is answered nearby |
|---|---|
| 6 s or more | From the first read on, also of an idle shard |
| 1 s or more | For all of a node's shards, from a second after one such read until 5 minutes after the last. Each replica then asks its owner up to twice a second. |
| Less | Only for shards that are read several times within it, and if it is several times the round trip to the owner |

So give the longest that you can bear. These are always strong:

- [Lists](../../docs/clients/reading.md#lists), which refuse `max_stale`.
- Look-ups of outcomes, and reads of outboxes' claims.
- Reads with a `cursor` or a `wait`, and so feeds. A library's call for the newest events is strong too if they take more than one page.
- A read of a record whose deadline has passed, or of trimmed events.

A node that is cut off from half of the nodes serves no reads of either kind. A link that is full carries writes first, and proofs only for the shards that are being read.

The proof goes by the replica's boot clock, which runs on while a machine is suspended. No wall clock can make a read staler.
But a hypervisor that freezes a machine and then hides that from all of its clocks can, by the length of the freeze, for up to `max_stale` afterwards.

A new client starts anywhere, and is at home a second or two after its first answer. After its region's return it is home within about 30 s. One in Go that was cut off with its region needs only a few.

## Feeds

With 1.0.0, at half the best rate, a waiting consumer had its event within 60 to 85 ms of the write at p99, also beside 10,000 other readers ([the runs](../feeds.md#figures)).

On the stream, a read that waits may come back empty before its time: ask again, with its cursor if it has one.

A waiting read is strong: it misses no event that was acknowledged before it began. One that has waited may get only the events that woke it, with `next` set if more have come since. It follows its shard through a failover or a move.
It ends in `UNKNOWN` if the shard has no owner for a few seconds, or its node stops: ask again, as the Go library does.
If the owner's machine falls silent, a waiting read may move on up to 2 s later than a write would.

Waiting reads take no place in admission, so they keep no write out. A node holds one for each 80 KiB of `--memory`, which is 26,000 by
default, and refuses more as `OVERLOADED`. The shards that a node owns take four times as many, through whichever nodes they come. With tokens, a name gets an eighth of an equal part even when all are taken, and one place at least. One client may have 4,096 requests of all kinds open at a node, and the Go library lets 2,048 of them wait.

A shard remembers the last positions of a few thousand histories that are gone, and forgets them in a restore or a recovery. For any other, `REPLACED` has no position.
Nor has `REWOUND`, if the cursor is from before two restores or recoveries. In that case, start from the first event.
After `REWOUND`, an event's `client` and `seq` tell whether you have seen it.

A cursor from before the history's first event gets `REPLACED` if a history has come and gone since, and `REWOUND` after a restore or a recovery. Neither has a position.
It lasts as long as outcomes are kept (7 days by default). After that the shard may be unable to tell, and then says `REPLACED`. Each empty page renews it, so go on from the latest.
Such a cursor from 1.0.0 notices only from its next page on.

## Follow-ups

- An event that a follow-up appends bears the id of the write, and so does a refused follow-up. Look that id up under the write's key, for its results.
  Under the follow-up's key, if that is in another shard, a look-up or a cancel gets `INVALID`, `ID_REUSED`, with a reason which says that the write applied.
  For one that 1.0.0 delivered, the answer there is `NOT_APPLIED`, and means nothing.

- A shard queues up to 16 MiB of them on disk, each counting 192 bytes more than its size. One target may take as much as is
  still free, so half if it is the only one away. Beyond that, a new write with a follow-up for that target gets `UNKNOWN` with
  the cause `QUEUE_FULL`, and logs nothing. Retry it as usual. Other writes go on, except the same client's later ones to that shard.
  Another 2 MiB are kept for small follow-ups of names that have next to nothing queued.
  Beyond all that, each token's name has a place of its own in each shard, for one write's follow-ups at a time. So with tokens, no number of clients can keep another out.
- They go straight from owner to owner. If only the link between those two nodes is cut, they wait a second or two, and then go through a third.

Clearing drops them for good, so first make up for them with ordinary writes. A shard's list grows until it is cleared, and none is dropped.

Both verbs need the role `admin`. They call `GET /v1/admin/refused/SHARD?from=` and `DELETE /v1/admin/refused/SHARD?through=`.

A gap has the two shards, a count, and the span of time that the writes are from. It cannot say what those follow-ups were. So let a follow-up that moves money append an event too.
`waybill shard recover` has the shards compare, and prints the sums. If it is interrupted, run it again: otherwise two shards compare only with their next follow-up.

A follow-up leaves its source's queue a few seconds after it is done. Its bytes then leave that disk within [`erase-within`](../../docs/clients/retention.md#when-the-bytes-go).

they landed within 49 to 88 ms at p99 in three runs of `bench/trial 200000 15s --follow-ups` with 1.0.0. [The journal](../follow-ups.md) has the figures, and tells how this works.

## Changes

Once a cluster is older than its log, `oldest` leaves out the changes that will go within a minute, or an eighth of a very short log, so that the consumer starts ahead of the trimming. One that then reads under twice as fast as the changes were written may be overtaken, and gets `TRIMMED`.
It also leaves out those of a replica that returns after so long that the next ones are gone.

Pages start small, and grow while the table takes them with time to spare. One that fails is tried smaller, and one that runs out of its minute gets longer, up to 14 minutes. The same holds for Kafka.

Two consumers of the same part fence each other off in turn, which is slow and doubles nothing. One that overlaps another's prefix or part is refused, so a topic keeps its number of parts.
One that has changes there and no cursor is refused too. A new one first reads the whole topic, so let the verb read both.

`--cursor-file` can't do that: it keeps each page in the file until it has printed it. After a crash in between, that page is printed again after a line break, and the line before it may be cut short or empty. Skip a line if you have seen its key with that `position`, `time` and `lineage`: after `REWOUND`, positions may go back. Pages have the `lineage` too.
Lines that it has put into a pipe count as given.

After `UNKNOWN` or silence, send the same request to another node. A node that can't connect to the others says `UNKNOWN` every few seconds. A page has about `maxBytes` as protobuf, which is 1 MiB by default and 3 MiB at most, and twice that as JSON. Read it within 30 s.
To stop at a sure end, send the first page's `now` + 1 as `until`, until `through` has reached that. Without `until`, it trails by up to 5 s while a shard is idle. [The schema](../../api/waybill.proto) has the rest.

Nodes keep nothing for a consumer, so a cursor has a place for each shard, at 2 to 6 bytes each. A shard without an owner holds up no other, and pages list it as `stuck`. Only a start from `oldest` or `now` waits for it.
Consumers share a sixteenth of a node's memory, and its time for background work. With too many, pages get smaller, and then the answer is `OVERLOADED`.

| Cause | When |
|---|---|
| `TRIMMED` | The next changes of some shard are no longer kept. All its replicas must say so, and until then it is `stuck`. One that is down is awaited for 2 minutes, unless they are past `keep-log`. |
| `REWOUND` | The cursor is from before a [forced recovery](../../docs/repair/majority.md) or a [restore](../../docs/repair/restore.md), or from another cluster. Changes that it has passed may have been undone. |

Both are `INVALID`, and the verb ends. To go on, run it once with `--accept-loss` (`acceptLoss`). Shards that are not concerned then go on exactly.
The others are listed as `lost`, and start again as `--from` says, without repeating a change. With `now`, all that is acknowledged after that page comes. With `records` they give all their records again: drop what you had of those shards.
A follow-up that a recovery has undone may apply anew. That is a new change, with the same id.

## Lag

In calm a change arrives within a quarter of a second. If a consumer's node goes silent, the verb and Go's library turn to another in about 4 s. [The journal](../changes.md#speed) has the rates of catching up, which [`bench/changes`](../../bench/changes) measures.

A node forgets a name when it restarts, or after a day without a request. It keeps 16,384 names, and the latest 256 of those that are the same up to a slash.

## Expiry and erasure

No wall clock ends a record. Its shard counts only the time that half of the nodes have surely run through, so it goes at most a second early, or a few if a machine's monotonic clock is faulty.
Time that they can't vouch for puts the deadline off: an outage, a pause of most nodes, the seconds by which an overload or slow links delay their word to the shard's owner, and the age of a backup that is restored. If most of a shard's replicas restart together,
add the time since its last entry, which is at most 5 s or a sixteenth of the time since a deadline was last set in it, and never over 5 minutes, unless the shard had no owner.
A minority that is paused, cut off, restarted or on slow links costs at most one message's time on the way, at each change of owner. A shard holds losses back until they add up to a second, so that second can reach deadlines that were set later.

Nobody need read or write the record. Its owner erases it within about half a minute, at up to
2,000 records a second for each shard. That gives way to clients' writes, so it takes longer when many expire at once.

The room comes back sooner: about a quarter of a store's records are erased ones, at most. A node that takes over 24 MiB a second keeps more of them, by up to about its `--memory`.
That of trimmed or deleted events [may wait](../../docs/known-issues.md#late-or-slow) for an hour for each GB in the store, or for two minutes for each once the disk is 90% full.

## What a write costs

The processor time of all three nodes, in µs a write, without TLS. Each write has an add and an event of 100 bytes.

| | The stream | HTTP | gRPC |
|---|--:|--:|--:|
| 3 clients, 256 writes at a time | 17 to 42 | 15 to 34 | 16 to 21 |
| 256 clients, one write at a time | 44 to 64 | 98 to 171 | 200 to 235 |

These are the ranges of at least four runs, with the nodes on two cores of a busy virtual machine:

    go build -o bin/waybill ./cmd/waybill
    taskset -c 2 go run ./bench/http -server-cpus 0-1 -shards 64 -duration 4s -writers 3 -batch 256    # or -writers 256

## Finer points of 1.4.0

These hold for version 1.4.0. Each heading names the part of the manual that it adds to.

### Writing: conditions

- `current` has a counter's `total`, a `state`, or a history's length as `position`. It is the value at the moment of
  the refusal, without any of the write's own operations. Every retry and look-up gets that same value.
- A field that does not exist counts as 0 or `""`. A failed `expire` has no `current`.
- `current` is also left out if your token may not see the record. After a restore it may be missing if the record has
  been [erased](../../docs/clients/retention.md#when-the-bytes-go), or if it was the state of a
  [part](../../docs/clients/atomic-writes.md).
- The libraries give both fields under the same names, as in Go's `RefusedError.Current` and Python's `failed_op`.

### Time to live and erasure: when the bytes go

To keep the promise of `erase-within`, a node may have to rewrite its whole store once or twice in that time. A large
store starts that work as late as it safely can, with between a tenth and a half of the time left. Most of the disk
space comes back much sooner than the limit.

### The outbox

Each `Put` syncs the disk, and concurrent calls share one sync. After a quiet spell, a `Put` may also wait 0.25 s for a
node to answer. In every language, closing an outbox also closes its client.

### The outbox: how it works

An outbox's claims take about 150 bytes each, and never expire.

### Reading: stale reads

With a `max_stale` of under 1 s, only shards that are read very often are answered nearby.

### Writes to several records: a client's order

In a library, a write with parts waits for each earlier write that shares a shard with it, unless their own keys are in
the same shard. While a part's shard is unavailable, the write also holds up the client's later writes to its other
shards.

### Writes to several records: limits

A look-up or a cancel does not send the parts. Its answer therefore has empty results in place of the states that the
parts set, and has `failedPart`, an index into `with`, in place of `failedKey`. Under a token that is limited to
prefixes, it has none of the parts' values.

### Feeds: follow a feed

Waiting reads do not hold up writes. A node holds one waiting read for each 80 KiB of its `--memory`, which is about
26,000 by default, and refuses more as `OVERLOADED`.

### Changes: choose what to follow

`--from oldest` leaves out the changes that will be dropped within a minute. To go from two consumers to four, give
parts 1/4 and 3/4 the cursor of part 1/2, and give the other two the cursor of part 2/2.

Any token may read changes, but [a narrow token](../../docs/operators/access.md#narrow-tokens) must ask for a prefix
that it covers. If the token is refused, `--follow` waits for a new token to appear in its `--token-file`.

### Changes: start at a time

Give the time in RFC 3339, with `Z` or an offset such as `-05:00`. The time is compared with cluster time, and may be in
the future.

A shard that was idle may also refuse a time in the oldest hour of `keep-log`, or from before the cluster's
[upgrade](../../docs/operators/upgrade.md) was finalized.

### Changes: PostgreSQL

A setting that the driver for PostgreSQL does not support, such as `sslcrl`, is refused.

The command refuses a prefix or a part that overlaps another consumer's, or that has rows in the table but no cursor. If
you multiply the number of parts, the command shares the cursors out for you.

### Changes: watch the lag

An idle shard can hold `waybill_changes_lag_seconds` at up to 5 s. A shard without an owner delays only its own changes,
and pages list that shard as `stuck`.
