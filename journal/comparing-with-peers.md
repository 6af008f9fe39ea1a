# Comparing with peers

A claim to be faster means little unless each peer is at its best. We searched the settings of PostgreSQL, etcd and NATS JetStream for the same job, and let a free gateway batch their writes.
That changed who the rival is: PostgreSQL went from 13,000 writes a second to over 170,000, while NATS and etcd stayed near 60,000.

## The problem

Waybill is meant to be 2.5 times as fast as the best durable peer. That means
little unless each peer is at its best. The measurements made before the design
were closed loop, with one write a request: NATS JetStream did 48,000 writes a
second at p99 ≤ 50 ms, etcd 23,000 and PostgreSQL 13,000. So NATS looked like
the one to beat. **That guess was wrong.** With batching, PostgreSQL is over ten
times as fast as we had measured, and is the best peer by far.

[bench/README.md](../bench/README.md) says what `bench/compare` does. This is
how its settings were chosen.

## How these figures were made

On an idle virtual machine with 32 AMD EPYC cores, 12 of them for storage. Each
figure is one short trial on a fresh cluster, so a gap under about 15% means
nothing. A cell is the offered rate in thousands, and p99 in milliseconds.
Every trial's answers and totals were right. This repeats one:

    bench/compare --systems nats --set nats.streams=4 --start nats=85000 \
        --trials 1 --duration 4s --warmup 1s

The first sweep was at 9b6ed1e, with trials of 4 s after 1 s of warm-up. The
second was at 2bda3a2, with longer trials after 2 s. Both ran on such a machine,
but not the same one. The settings in bold are the defaults.

## PostgreSQL

The 13,000 came from a transaction for each write. A hot counter's row then
stays locked through a flush and a round trip to a standby, for every add. So
the client now gives each connection its own keys, and puts whatever is waiting
into one transaction.

| First sweep | Rate: p99 | CPU µs a write |
|---|---|--:|
| a transaction a write, pool of 32 | 14: 29, 16.8: 28 (limit not reached) | 346 |
| the same, pool of 128 | 14: 23 | 404 |
| the same, pool of 32, `commit_delay` 200 µs | 14: 28 | 330 |
| a pipeline of up to 100 statements a transaction, 12 connections | 70: 45, 84: 46 | 85 |
| one statement for up to 500 writes, 12 connections | 120: 47, 131: 57, 144: 57 | 53 |
| the same, 6 connections | 100: 281 | 60 |
| the same, 24 connections | 100: 49, 120: 51 | 67 |
| the same, 12 connections, `commit_delay` 500 µs | 100: 43, 120: 56 | 53 |
| the same, 12 connections, `wal_init_zero=off` | 120: 13, 144: 19 | 53 |

A p99 near 50 ms at every rate, beside a median of 5 ms, was the fresh cluster
filling each new WAL file with zeros. An old cluster reuses its files, so that
was the benchmark's fault and not PostgreSQL's. Turning it off costs no
durability.

| Second sweep: 10 s, one statement, `wal_init_zero=off` | Rate: p99 |
|---|---|
| 12 connections | 142: 17, 170: 1,502 |
| 24 connections | 142: 26, 170: 405 |
| **24 connections, `commit_delay` 1 ms** | 170: 27, 204: 2,875 |
| 16 connections, no autovacuum (which nobody could run for long) | 170: 22, 204: 3,150 |
| 16 connections, batches of up to 2,000 | 170: never, with only 78 applied |
| 24 connections, a pipeline instead | 100: 31 |

Larger batches should not halve the rate, and that was our fault too. The
statement is planned once, for a small batch, and a nested loop is quadratic in
a large one. On a busy machine with 4 cores and 2 connections,
`enable_nestloop=off` took batches of 2,000 from 15,000 writes a second to all
of the 60,000 offered, and from 135 µs a write to 33. It is now the default. The
sweeps came before it, so **PostgreSQL's best is probably above 170,000**.

## etcd

One put under `KEY/ID` serves as both the event and its completion record, where
the earlier measurements used two. A batch is a transaction of nested
transactions, and so one Raft entry.

| First sweep: `GOGC` 400 unless stated | Rate: p99 | CPU µs a write |
|---|---|--:|
| a transaction a write, 512 in flight | 22: 27, 26.4: 36 (limit not reached) | 326 |
| batches of up to 16, 64 in flight | 50: 31, 60: 77 | 128 |
| 32, 16 in flight, `--snapshot-count` 1,000,000 | 50: 21, 60: 186 | 109 |
| 512, 3 in flight | 50: 38, 60: 71 | 64 |
| 128, 8 in flight | 55: 29, 60: 54 | 84 |
| the same, `GOGC` 100 | 60: 50, 72: 510 | 96 |
| the same, `GOGC` 1600 | 50: 34, 60: 955 | 89 |
| the same, `--backend-batch-interval` 10 ms | 50: 34, 60: 119 | 79 |
| **the same, `--backend-batch-limit` 1000** | 60: 38, 72: 461 | 84 |

Batching doubles etcd's rate, and then nothing else matters much: every setting
stops at 60,000 to 65,000 with over half of the cores idle. The likely limit is
that one goroutine applies all entries.

Short trials flatter it. Over 15 s the default had a p99 of 54 ms at 46,000 and
97 ms at 55,000. At 55,000, `GOGC` 100 had 112 ms, and batches of 256 with 4 in
flight had 542 ms.

## NATS JetStream

| First sweep: 2 connections a stream, 4,096 in flight on each | Rate: p99 | Most applied |
|---|---|--:|
| 1 stream | 41: 280, 58: 1,231 | 47 |
| 1 stream, `GOGC` 100 instead of 400 | 58: 936 | 51 |
| 1 stream, a subject for each key | 58: 2,198 | 41 |
| 1 stream, 1 connection, 32,768 in flight | 58: 1,282 | 48 |
| 2 streams | 49: 382, 71: 439 | 74 |
| 4 streams | 49: 125, 71: 513, 85: 659 | 84 |
| 4 streams, `GOGC` 1600 | 71: 642, 85: 705 | 84 |
| 3 streams, 1 connection each, 512 in flight | 71: 66, 85: 97 | 85 |

We expected a wide window to be harmless, since waiting in the client counts
the same as waiting in the server. It was not: the one narrow window had a far
shorter tail. A subject for each key would make histories readable, but it is
slower, so NATS is let off that.

| Second sweep: streams × in flight on each | 5 s trials | 15 s trials |
|---|---|---|
| 1 × 512 | 38: 85, 45: 123 | 40: 111 |
| 2 × 512 | 60: 45, 72: 178 | |
| 3 × 256 | 50: 47, 60: 51 | |
| 3 × 512 | 50: 54, 60: 56 | 40: 42, 60: 57 |
| 3 × 512, `GOGC` 100 | 50: 66, 60: 62 | |
| 3 × 1,024 | 50: 69, 60: 89 | |
| **4 × 256** | 50: 43, 60: 568 | 60: 37 |
| 8 × 128 | 50: 121, 60: 1,029 | |

About 1,000 in flight in all is best, over 2 to 4 streams, and these trials
cannot tell those apart. We took the one that passed a long trial at 60,000.
NATS's p99 stays near the limit over a wide range of rates, so expect its best
rate to vary the most from run to run.

Not tried: NATS's batch publishing, which acknowledges a batch and not each id,
and its counter streams, which can hold nothing but counters.

## Valkey

One script takes a batch. For each write it looks for the id, adds to the key's total, appends the event, and keeps the result for 15 minutes.
These are trials of 15 s with Valkey 9.1. Only the one in bold kept up, and its best rate is not yet found.

| Primaries × connections to each, batch | Offered, applied | CPU µs a write |
|---|---|--:|
| 4 × 2, 500 | 300, 237 | 29 |
| 6 × 2, 500 | 300, 269 | 37 |
| **12 × 1, 500** | 300, 299, with a p99 of 217 | 36 |
| 6 × 4, 200 | 380, 271 | 35 |
| 6 × 2, 1,000 | 380, 303 | 34 |
| 8 × 1, 2,000 | 380, 312 | 33 |

With the script, `WAIT` and `WAITAOF` in one pipeline, a connection hung in two runs of three, with a part of a command unread at the server. So the waits now go after the script's answer.

## Choices in the harness

- **Peers get the benefit of every doubt.** They have no reads, no bad links and
  few connections, and their batching is done on the load's cores. Without that
  batching Waybill's lead would look much larger, but anyone who needed this rate
  from PostgreSQL would batch. The README has the command for the other view.
- **A fresh cluster for each trial.** Reusing one would save seconds, but an
  overloaded trial would leave its backlog and data to the next.
- **Small first steps.** Doubling and bisecting to 5% takes six trials even from
  a perfect guess. A first step of 20% takes four.
- **The table is the saved form.** The plot can then be drawn again from
  whatever a terminal or a CI log kept.
