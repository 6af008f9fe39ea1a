# One write that changes several records

## The problem

An independent test used Waybill as a carrier would, and could keep no rule across two records. A truck for 10 bags took 30,
a sealed bag took a parcel, and a refund left a driver at −4,000. [Follow-ups](follow-ups.md) do not help with that,
because a follow-up has no condition: its write has been answered before it applies.

## What a client sees

[The manual](../docs/clients/atomic-writes.md) has this for users. [A failed condition's value](failed-value-and-order.md) came later.

A write may have up to 16 **parts** in its field `with`. The write and all its parts apply together, once, or none does.
This needs [format 9](format-9.md). Under format 8, the node that the client chose answers `INVALID`, and names `waybill upgrade finalize`.

```json
{"client":"hub-4/a1","seq":"1799070000123456","key":"truck/7",
 "ops":[{"add":{"field":"bags","amount":1,"max":10}}],
 "with":[{"key":"bag/31","ops":[{"move":{"field":"state","from":"sealed","to":"loaded"}}]}]}

{"outcome":"APPLIED","results":[{"total":"10"}],"with":[{"results":[{"state":"loaded"}]}]}
{"outcome":"NOT_APPLIED","cause":"CONDITION_FAILED","failedKey":"bag/31","failedPart":0,"reason":"with[0].ops[0] failed its condition"}
{"outcome":"UNKNOWN","cause":"LOCKED"}
```

On the command line it is `waybill add truck/7 bags 1 --max 10 --with 'move bag/31 state sealed loaded'`. [The libraries and their outboxes](outbox-parts.md) take parts too.

- The keys must differ, and the parts count towards the write's 64 operations. A part can't have `expire`. The write may have `then` as well.
- **Put the busiest record in `key`.** A part's record is locked for about two commits, and the write's own record is never locked by it.
- A `move` from a state to the same state is a pure check. To read up to 17 counters at one moment, add 0 to each.
- Strong reads, histories and feeds never show half of such a write. Stale reads, lists, live exports and changes may, while it is under way.
  They show all of it once it has been acknowledged.
- In the stream of changes, each part is a change of the kind `WRITE` in its own shard, under the write's id.
- A narrow token must cover every part. A look-up or a cancel gets no states of parts, and under a token with prefixes no results of parts at all.
- `after`, `strict` and `SUPERSEDED` concern only the shard of `key`. See [a client's order](#a-clients-order).

## The design

This is the design of 1.4.0. [Its timer has since been replaced by rules](locks-by-evidence.md).

It is a two-phase commit with wound-wait locks. [`lock/doc.go`](../internal/engine/lock/doc.go) has the eight rules, and the files
`internal/engine/owner/parts*.go` carry them out. The shard of `key` is the write's **home**, and its owner is the coordinator.
The design adds little, because two things were there already:

- **The decision is the write's completion record.** So retries, cancels, look-ups, the window and the fences of restores work unchanged.
- **Commits and releases travel through the queue of follow-ups.** Each pair of shards gets a second line, which the queue takes
  for a line to a shard with the top bit of its number set (`followup.Ends`). Slots, marks, receipts, backups' cuts and the listing of
  a recovery's losses needed no new logic. Prepares and questions are deliveries too, so they are routed, relayed and admitted as those are.

A write with n parts takes one round trip from the client, two between nodes, and three commits in a row.

| What meets a lock | What happens |
|---|---|
| A plain write | It waits outside admission, and gets `LOCKED` once the lock is a second old. |
| A follow-up | It waits, and so does its line. |
| A prepare, or the decision of a write whose own record is locked | It waits for an older write, and has a younger one ended. |
| A strong read | It waits until the end of that one lock is applied. |
| The record's deadline | The erasure waits, and follows the commit. |

When a lock ends, plain writes and follow-ups go first, and then the oldest prepare. A shard has at most 1,024 locks, and one home at most 256 of them.
A lock is a private record of hashes and numbers, with no client's text. A flag in the shard's summary makes a new owner read the locks before it touches any record.

| Fault | What happens |
|---|---|
| The home has no owner | Its locks stay until it has one. They hold up their own records, and the lines that have a follow-up for those. |
| A part's shard has no owner | The attempt is dropped after a second. Later attempts prepare there first and alone, so retries lock nothing that is healthy. |
| A restore | The cut has the locks of every write that it has decided. The restored cluster commits those, and releases the rest. An export of a cut shows open commits as `queued`. |
| A forced recovery | It can tear a write, but `waybill refused list` then has the part, or a gap that covers it. A gap's count includes releases. |

### A client's order

An owner keeps a client's order only among the writes whose `key` is in its shard. A driver's hand-over could so pass that driver's own
earlier collections. The libraries therefore add one rule (`client/session/order.go` in Go, and [the same in the others](outbox-parts.md)): **a write gets no id while an earlier
write without a final answer has another home and shares a shard with it.** A client with one write in flight needs nothing.

The price is that one client's writes with parts mostly run in turn. A server that needs many at once should use many clients.

## Rules that came from failures

A model of three shards and eight writes came before the code. It passed 300,000 seeds, and caught 16 planted mistakes.
These are the ones that look like harmless simplifications.

| Simplification | What broke in the model |
|---|---|
| One line for follow-ups and ends | A follow-up waited for a lock, ahead of the commit that would free it. |
| Answer at the decision | A stale read or a list could miss a part of an acknowledged write. |
| Let a read pass an end that is only pending | It saw the record from before a write that another record already showed. |
| Keep a "no" when the same client has had another write recorded meanwhile | The "no" was from before that earlier write. It took 36,816 seeds to find. |
| Name a lock by its write's id, and not by the attempt | A late release of one attempt freed the lock of the next. |
| Leave the vote's time out | A cut had a decision without its lock. |

The code added these.

- **The home tries the write's own conditions before it prepares.** If one fails, the write fails as a plain write would, and locks nothing.
  So the 20 racers who find the truck full cost one commit each.
- **An attempt's number is never below cluster time.** A restored cluster may use the terms of its backup again.
- **A prepare that has waited a second is refused when its turn comes**, and a later attempt at a write takes the place of an earlier one.
  Otherwise a busy record would spend its time on locks that their homes have given up.
- **Each line has its own notes of the ids that it has delivered.** The search for a write's traces needs the seqs under one note to rise, and the two lines pass each other.
- **The second grows to four times what the node takes to log an entry, and to 4 s at most.** With a fixed second and syncs of 1.5 s on average,
  72 simulated writes were told `LOCKED` 90 times. Now none is.
- **Any prepare that gets no vote is answered `LOCKED`** (or `OVERLOADED`), and so is a write whose commit is overdue. `NO_OWNER` or `TIMED_OUT` would send the client to another node, which can do no better.

## What lost

| Option | Why not |
|---|---|
| Follow-ups with conditions, and compensation if one fails | A half-done state can be spent, so the undoing can fail too. The answer would come too early to tell. |
| A routing key that puts related records into one shard | A parcel changes its bag, truck and driver, and can't share a shard with all of them. |
| Escrow for additions | It can't give exact totals. `key` and `then` already serve hot records. |
| Answering at the decision | It saves one commit, but the reads at every replica would have to know of locks. |
| Locks in records' heads | To release the lock of a record that does not exist would take an erasure. |
| A kind of change of its own for parts | A consumer that switches on the kind would skip parts without a word. |
| [Admitting prepares and ends ahead of other calls](runs/parts-first-in-admission.patch) | No gain that we could measure: see below. |

## Figures

`go run ./bench/parts -waybill PROGRAM` measures, and checks every record afterwards. Its clients each wait for their last write.
These runs had three nodes on **three** cores and the load on a fourth, with 64 shards. The machine was crowded by other work that shared
its disk, and each figure is one run of 6 or 12 s. So they are rough.

| Shape | Clients | Writes a second | p50 | p99 |
|---|--:|--:|--:|--:|
| A plain write, with Zipf 0.99 over 100,000 keys | 256 | 28,400 | 9 ms | 17 ms |
| The same, with a follow-up for a key drawn evenly | 256 | 17,900 | 12 ms | 53 ms |
| The same, with a part in place of the follow-up | 256 | 6,700 | 38 ms | 56 ms |
| | 1,000 | 16,400 | 58 ms | 161 ms |
| | 3,000 | 21,900 | 127 ms | 350 ms |
| The Zipf key is the part | 64 | 1,640 | 11 ms | 493 ms |
| | 1,000 | 2,020 | 25 ms | 6.2 s |
| Writes that cross on four keys | 64 | 695 | 60 ms | 451 ms, and at most 547 ms |

The hottest of 100,000 such keys takes 8% of the writes, so a part's record carried about 150 writes a second.
The profile at 21,900 a second is flat: a quarter is system calls, and another quarter the owners' decisions.

**The target is 50,000 a second on 12 cores at a p99 of 100 ms, and short runs met it: 76,700 had 72 ms.**
These are all the runs of cbd6d539 on a quiet machine of 32 cores, with one real disk and 64 shards. Each is a single run of 10 s on a new cluster, and every record added up afterwards. The host withheld at most 1 s in each.

    taskset -c 12-31 go run ./bench/parts -server-cpus 0-11 -shape with -clients 3000

| Shape | Clients | Writes a second | p50, ms | p99 | Longest |
|---|--:|--:|--:|--:|--:|
| The Zipf key is the write's own (`with`) | 1,000 | 39,724 | 26 | 38 | 73 |
| | 2,000 | 63,054 | 32 | 53 | 89 |
| | 3,000 | 76,686 | 38 | 72 | 137 |
| | 5,000 | 89,520 | 54 | **104** | 221 |
| | 8,000 | 99,972 | 75 | **173** | 397 |
| The Zipf key is the part (`hot-part`) | 16 | 3,727 | 4.1 | 9 | 17 |
| | 64 | 5,304 | 4.6 | **110** | 129 |

A client that waits for its last write sends less during a stall, so these tails are kinder than those of a fixed rate. Ten seconds also leave out the later merges.
**With the busy record as the part, the target is missed tenfold.** That record takes 8% of the writes, so it carried about 400 a second, or one lock in 2.4 ms.

**A plain write** tests one pointer twice, which is nil in a shard that has never had a part. In `BenchmarkWrite/add`, Cachegrind counts 43 more
instructions for each write, and the allocations are the same. A whole write costs the three nodes 15 µs or more. The times of eight alternating runs could not be told apart.

**In an overload**, a prepare waits in admission as any delivery does, and its attempt may run out of time. We tried ranking prepares and ends
right behind the oldest write. The table has three alternating runs, with all nodes on one core. The spread is larger than any gain, so the patch is not used.

| Load | As it is | Prepares and ends first |
|---|---|---|
| 6,000 clients with parts: writes a second | 5,959; 3,216; 3,277 | 1,926; 3,782; 4,298 |
| 50 such clients beside 90,000 offered plain writes: their p99 in seconds | 11.2; 8.8; 8.4 | 5.5; 3.9; 10.4 |

### Beside PostgreSQL

`go run -C bench/peers ./parts` gives the same load to PostgreSQL 15, with a primary and two standbys, of which one must have synced each commit. Each write has a completion record, and the records must add up afterwards.
PostgreSQL locks both rows of a write alike, so **each of its figures stands for a hot part too**. With `-batch`, a free gateway puts the waiting writes into one transaction, and gives each connection its own busy records, as in [the other comparison](comparing-with-peers.md).
That is easy here because this load has no conditions. Writes whose conditions can fail are harder to batch, and we did not measure those.

These are single runs of 10 s at commit 8eace91f, on 12 cores of a machine of 32. The last of each system is 30 s at a fixed rate, with waits that count from when a write was due.

| | Clients | Writes a second | p50, ms | p99 | Seconds that the host withheld |
|---|--:|--:|--:|--:|--:|
| PostgreSQL, a transaction for each write, 32 connections | 64 | 5,520 | 8.4 | 97 | 5 |
| The same, 128 connections | 128 | 4,688 | 3.4 | 622 | 16 |
| PostgreSQL, `-batch 500`, 4 connections | 3,000 | 45,216 | 62 | 146 | 0 |
| The same, 8 connections | 3,000 | 67,908 | 35 | 135 | 1 |
| | 8,000 | 55,077 | 75 | 614 | 0 |
| The same, 16 connections | 3,000 | **94,573** | 24 | 103 | 1 |
| The same, 8 connections, `-rate 50000` | 5,000 | 50,011 | 5.8 | 17 | 1 |
| Waybill, `with` | 3,000 | 31,931 | 76 | 379 | **192** |
| Waybill, `hot-part` | 64 | 3,678 | 6.3 | 173 | 17 |
| | 32 | 2,320 | 7.9 | 115 | 31 |
| Waybill, `with`, `-rate 50000` | 5,000 | **25,515** | 10,299 | 18,222 | **498** |

Waybill's four runs met a crowded host, and missed the target there. Its figures on a quiet host are in the table before this one.
Two of the four ran again at beada64b, on another machine, with 2 s or less withheld. `-rate 50000` carried 50,049 a second for 30 s, with a median of 29 ms and a p99 of 64, which meets the target. `hot-part` with 32 clients carried 4,870, with 4.9 and 35 ms.

**Waybill has no lead over a PostgreSQL that batches.** That carried 94,600 writes a second where Waybill's quiet runs carried 89,500 at the same p99, and more connections might carry more.
Against a transaction for each write, Waybill carries 14 times as many if the busy record is the write's own, and about as many if the busy record is the part.

On four cores of a very crowded machine, with 1,000 clients and in turn, PostgreSQL with 8 connections and batches carried 48,600 and 49,600 writes a second, and Waybill 7,600 and 19,500.
With 64 clients and a transaction for each write, PostgreSQL carried 3,400 there. Waybill's hot part ranged from 650 to 2,100, and that of cbd6d539 from 1,500 to 2,300.

## How it is tested

- **The simulator.** Add `WithParts` and `InNewestFormat` (or `Upgrading`) to a seed of any family. `sim/check_parts.go` demands that a locked record changes
  only by its commit, that a part's results are those that were voted, that a strong read shows every part whose write was decided before it arrived,
  and that nobody is told `APPLIED` early. `sim/planted_parts_test.go` has 17 mistakes, each of which it caught within 300 seeds.
  Of 20,000 fresh seeds at `fa26b203`, 2,500 restored a cluster and 4,000 were of the families that force a recovery. One seed failed, by [a bug outside this design](bugs/note-taken-for-a-stream.md).
- **The owner's own tests** let no time pass. They show that crossing writes end without a timer, which the simulator can't tell.
  They also catch three planted mistakes that 300 seeds missed: a stale "no", an answer without the time of a commit, and a second line that is not reconciled.
- **The audit** checks each part as a write to its own key, and then that one moment fits all records of a write.
- **Real processes** (`test/parts_test.go`) race for trucks and make transfers among 17 balances, while nodes are killed and paused. The sum must hold
  in every read of all 17, in the exports of 20 cuts, and in one restored cluster.

### On the code of 1.4.0

These ran on real processes at commits from 772891a8 to 8eace91f, on six cores of a crowded machine. [A patch](runs/parts-at-full-size.patch) has the three tests that `test/` lacks.
[20,000 fresh seeds](runs/seeds-1.4.md) with parts passed in the simulator, and [an independent checker](runs/promises-1.4.0.md) tested the serial order.

| Check | Result |
|---|---|
| 30 racers for a truck of 10 | 100 runs of 100 passed. Each had a kill, a pause and over ten trucks. |
| An offline hand-over after its own collections | The Go library's 12 cases with parts passed, with 200 kills of its outbox. |
| Transfers among 17 balances, with three kills and three pauses | The sum held in all 179 reads of all balances. Each of 20 cuts was restored to a new cluster, and had the sum, with no balance below zero. Seven of the cuts had commits queued. |
| 64 clients, whose writes each cross on two to four of four keys, with 15 kills and 15 pauses | The longest waits of three runs were 7.2, **8.5** and 6.3 s. The third had its data in memory. Every record added up. |
| Plain writes | The code for parts was in 7 of 5,563 samples on three nodes, and in 5 of 6,793 on nine, at commit 8eace91f. That is about 0.1%. |

The crossing clients stay under 10 s with little to spare. Their writes run one at a time, and even with no fault the longest wait was 1.9 to 3.2 s on that machine.

**Unrelated writes keep their p99 while a shard is dead.** Of five nodes with their data in memory, we killed the two that held replicas of only one shard. 512 clients kept trying writes with that shard as their home or as a part.
512 others made 2,000 writes a second to other records, at a fixed rate. Spells of 15 s alternated three times.

| p99, ms | The shard serves | The shard is dead |
|---|---|---|
| Plain writes | 23, 24, 20 | 21, 21, 20 |
| Writes with a part | 65, 74, 61 | 60, 65, 64 |

A first try gave that rate to 64 clients. Those with parts could not keep its pace even with no fault, so only its plain writes count: 17 to 20 ms, against 19 to 21.

## What is left

1. **The standard load and the drills** make no such writes, so the audit sees them only in `test/parts_test.go`.
2. **The figures** of a long run at a fixed rate, and PostgreSQL's for writes with conditions.
3. **A consumer that starts from the records** may get the commit of a part without its record, if the record passed its deadline under the lock.
