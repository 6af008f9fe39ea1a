# Feeds: waiting, cursors and trimming

Billing must learn of each delivery once. That needs a read that waits, a place in a history that cannot be mistaken for another, and a way to drop
what has been read. None of it may cost the ordinary write anything. We made a waiting read an ordinary short call that is asked again, and gave a
history its identity only when a reader first asks for it. At half the best rate an event then reaches its consumer within 60 to 85 ms at p99, and 10,000 readers who wait over
the library's stream add at most 60 MiB to a node. Only the chosen designs were built: the others fell to the arguments below.

## Waiting

| Option | |
|---|---|
| A subscription that the owner pushes to | A second way through forwarding, failover, moves and flow control, each with its own bugs. |
| A call that lasts as long as the wait | Every time-out on a call's way assumes 4 s. A deposed owner would keep its readers until it noticed. |
| **A call of at most 2 s, which the port or the library repeats** | No new path. 10,000 idle readers cost 5,000 empty reads a second. |

A read that finds nothing stops being a task, so admission forgets it. When its history changes, the owner does not answer it. It gives it back to the
router, as it does when it resigns. Answering on the spot would save a round trip, but 10,000 readers of a 512 KiB page would then read 5 GiB at once.
Through admission they go at its pace. At first the last of 10,000 readers of **one** history had its event after half a second. Admission allows each read the largest
page that it could get, so 85 went at a time, and each batch waited for its confirmation. A woken read now asks only for the events that woke it, and 780 go at a time.

A read that may wait is first admitted with no allowance for a page, as most find nothing. If it has events, it goes back to the router and is admitted again.
The owner usually sees that on arrival, so it costs no second confirmation.

An empty answer needs no second confirmation. It was true when the read was confirmed, and that is within the call.

Four other things had counted on calls being short, and each now leaves waiting reads out: the router's search for an owner whose answer is overdue,
the port's quota, the library's places in flight, and its estimate of the round trip. A forwarded read carries what is left of its wait. Otherwise the
next owner would start it afresh, and the call would time out in a failover.

## What a cursor names

Positions start again after an erasure or a deletion, and go back in a restore.

| Option | |
|---|---|
| The id of the last event read, as Raft matches logs | Costs nothing, and is wrong. A restore delivers queued follow-ups again, and those of different shards in any order. The same event can land at the same position behind other ones. |
| A time of birth in every history | 8 bytes in each head, which every write logs. Old histories would have none. |
| **An incarnation that is logged when a reader first wants a cursor** | One entry in a feed's life. Histories that nobody follows are encoded as before. |

The incarnation is a shard time. That can stand still, while an owner's clock is behind its log, so the owner first moves it on by a microsecond.
The choice also settles upgrades: only a request that the new format allows can cause the new encoding, so no owner need know which format is in use.
The oddity is that a token that may only read can cause a write, once for each history.

A restore keeps the incarnation, so the cursor also has the shard's lineage: a hash of the cluster's id, plus the generation. The first append in a new
lineage notes the length that it found, which is how the error can say where the old history ended. Of a deleted history, a private record keeps the length,
in one of 4,093 places, so that nothing need ever remove it. Only histories that have had a reader pay for that.

We had taken a forced recovery for a restore, and that was wrong in two ways. Both sent a reader past events that it had never seen, if it did as it was told.

- A recovery keeps entries that may never have committed. A reader may have seen other events at their positions. So the recovery rewrites
  the heads in those entries, to say that only what came before them is inherited (`record/tail.go`). A planted bug without that is caught by the fifth seed.
- The length was the latest restore's, also for a cursor from before an earlier one. The head now names the lineage that it inherited from, and any other gets no position.

### Before the first event

An empty history has no head to keep an incarnation in. In 1.0.0 its cursor [matched any later history](bugs/first-cursor-skips.md).

| Option | |
|---|---|
| The reader makes an empty history | A token that may only read makes records, and fills disks. |
| A bounded table of the names that readers watch | Whoever fills it costs the others their places. An owner must have loaded it before it erases anything. |
| The time of the last end, in one of a few thousand places | In a shard whose parcels expire all day, a quiet feed is refused within minutes. |
| **A note of each end, kept as a completion record** | Exact, for as long as outcomes are kept. Readers store nothing, and an erasure reads nothing. |

The cursor names the shard's moment: its time, or its highest seq if that is later. A note's seq is above both. A reader that asks every 2 s is answered from
the owner's memory of recent records, and any other by one search of the store. An idle shard's time stands still, so it is logged first if it is a fifteenth of a window behind.
The moment stands in the incarnation's place, with the top bit set, as the Go library of 1.0.0 [sends no cursor of another layout](bugs/released-consumer-fails-on-empty-feed.md).

## Trimming

A trim or a deletion is logged among the write's events, as one with position 0. So the log, snapshots and backups carry it unchanged. At a checkpoint
the store drops whole stretches, and leaves the same litter as an erasure, for the same purge. A patch cannot remove a field, so a delete logs the whole head.

## Figures

On an idle virtual machine (1da99e8), with the nodes on 12 cores and the standard load with follow-ups at 200,000 writes a second, one run each:

    taskset -c 12-31 go run ./bench/feeds -server-cpus 0-11 -rate 200000 -duration 12s [-idle 10000 [-idle-keys 10000 | -http]]

| Other readers, all at one node | To the consumer: p50, ms | p99 | The longest | The highest peak, MiB of 2,048 | All woken after, ms |
|---|--:|--:|--:|--:|--:|
| none | 39 | 60 | 83 | 1,050 | |
| 10,000 in the library, on a key each | 37 | 85 | 118 | 1,049 | 450, with their 10,000 writes |
| 10,000 HTTP connections, on one key | 36 | 64 | 119 | 1,243 | 151 |

The first version was measured with three nodes on 4 cores of an 8-core virtual machine, with 2,000 shards, under the standard load with follow-ups at 12,500 writes a second. At 25,000 the
writes' own p99 was over 50 ms there. Sixteen feeds get 20 events a second each, timed from when the write was due until the consumer has the event.

    go run ./bench/feeds -server-cpus 0-3 -rate 12500 -duration 15s [-idle 10000 [-idle-keys 10000 | -http]]

| Other readers, all at one node | p50, ms | p99, ms | That node's peak, MiB of 2,048 | All woken after, ms |
|---|---|---|---|---|
| none | 30, 20, 37 | 69, 28, **176** | 455, 448, 462 | |
| 10,000 in the library, on a key each | 22, 22, 22 | 41, 47, 53 | 471, 506, 517 | 338, 516, 619, with their 10,000 writes |
| 10,000 HTTP connections, on one key | 23, 22, 26 | 44, 33, 53 | 931, 860, 926 | 513, 464, 420 |

The aim was 150 ms, and one run of nine missed it. In that one the host took 64 s of processor time from the machine, the most of the eight for which we know it.
An HTTP reader costs about 45 KiB, for its connection and the garbage that may pile up beside it. Hence the bound of one for each 80 KiB of the budget.

## What the simulator found

Its ledger assumed that each write appends one event, so feeds got a model of their own, which keeps every version. The bugs in `planted_feeds_test.go` are caught.

The first 15,000 seeds had four failures. Three were the check's: its probe waited for an event in a record that expired before the reader came back.
The fourth was a livelock in routing, older than feeds. A forwarded write that is sent again after a loss could fill its section of the packet. What
followed was dropped, that counted as a loss, and the write was sent again, each round, ahead of Raft's acknowledgements. The guard against this looked at the
section, and not at the request. It takes a request of half a section, so only shrunken limits reach it, and no earlier seed had writes so large.
