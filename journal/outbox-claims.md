# An outbox claims its ids

A restored outbox applied its writes again, and no outbox could send more than one write to a shard at a time. Both came from guessing what had been sent.
We weighed looking each write up, a lasting record for each, and one record for each batch. An outbox now claims a batch's ids in one record. From 150 ms away, 2,000 queued scans take about 4 s.

## The problem

In [1.1.0](outbox.md) each write had an identity of its own, and was looked up before it got an id. That cost a round trip and a commit for each write, 12 writes a second from 30 ms away in Java.
It still failed once the outcome was forgotten, or if two copies of the file ran at once. Around it had grown a bisection to find an id, a cancel of `seq` + 1 to tell our cancel from a person's,
and a cancel to prove a token. Each was written four times, and each fix to one brought the next bug.

## The options

| | What decided it |
|---|---|
| Look up each write, in batches | It still doubles after `--keep-outcomes`, and two copies both see "never sent". |
| A lasting record in each write's own shard | No claim could be lost apart from its write, or be on a dead shard. But it is nearly a record for each write, for ever. |
| One record for each opening, with an event for each batch | Chosen. It takes about 150 bytes a batch, and none while a node is in touch, as a put is then saved with its id. |

The claim moves a random value, and not a counter, since a restore repeats a counter's values. It goes under an identity of its own, or it would supersede the stream's writes to its shard.

## Chains, after all

We had [refused to chain writes](outbox.md#one-write-to-a-shard-at-a-time) by `after`, because an owner stops waiting for a predecessor that has expired. Three rules now make that gap rare:
a shard's unanswered ids lie within half the grace, an id is not sent in its last grace, and `NEVER_ARRIVED` counts only once all its companions have expired too.
A copy that was minutes late could still pass a write, until [chains became strict](outbox-gaps.md).

## What the machine changed in the design

- **A dead id is void at once.** The design read the record first. But `NEVER_ARRIVED` already says that the stream has no later record there, and a claim fails by itself if the record has moved.
- **A `SUPERSEDED` that the file can't explain is unknown.** To call it "not applied" is wrong if a lost claim gave the write another id. We first planned to record each giving-up in the claims, so that copies would agree. We thought that "unknown" needs no agreement, and [were wrong](bugs/copy-sends-an-expired-write.md).
- **Each write has a floor.** The search for a write with a lost claim sees any record of its stream. Without a floor above the file's own earlier writes, one recovery would have expired a whole backlog.
- **The greeting.** A token that may only read is "accepted" too, so a node says whether it may write. It also lists dead shards. Without that, each scanner gave an id to a shard that had been dead for hours, and lost that write at its recovery.
  To ask the shard itself would cost a put a round trip for each new shard. [A later rule](outbox-gaps.md) mended the remnant.
- **A put waits for a claim of its shard**, for up to 0.25 s. Otherwise a busy key that needed one claim would need one each round trip, for ever.
- **Go keeps its stream.** A batch is so many requests, made by `Client.Attempt`, which stops resending after half the grace.

## The random test

It plays up to three copies of a file against a model of the owner's table, with crashes, sleeps, late copies, garbling, cancels, recoveries and restores. It passed at once, which proved little.
Planted mistakes went uncaught, because it excused every given-up write in a run that could have old files. Made strict, it found a real bug at seed 318.
A copy that took a renewed id for one write gave up the writes behind it, since only the first inherited the floor. It now passes 20,000 seeds in each of nine mixes.

Of 27 planted mistakes it catches 13 in 1,500 seeds, and the stories 7 more. The other 7 only change a transcript: most remove a guard behind which another stands.

## The figures

These are from three local nodes and the client on three cores of a busy machine, with a delay line in the client, so they are rough.

| | One key | A key for each write |
|---|--:|--:|
| 2,000 queued scans, from 150 ms away | 4.1 s | 3.8 s |
| Writes a second from 30 ms away, 1 thread | 1,300 | 840 |
| 16 threads | 3,500 | 3,000 |
| 128 threads | 7,500 | 6,800 |

One thread waits for two syncs a put. The backlog is all round trips: two for each doubling from 16 to 1,000, and six to connect and to search.
A claim's answer could count towards the doubling, and save five. We kept to answered batches, as a dead shard would otherwise have 1,000 ids before its first refusal came.

The lineage adds 13 bytes to each write on the stream. In five alternating runs of `BenchmarkWarmWrite`, the port took 700 to 880 ns without it, and 650 to 890 ns with it.
