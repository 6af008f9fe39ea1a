# Every way in

[`bench/ways`](../../bench/ways) replaced a script, a proxy and a report for each of three languages. Its first run showed these gaps.

| Gap | Cause | Change, and its gain by itself |
|---|---|---|
| 64 callers put only 1,400 a second in Python, and 1,600 in Java | A busy driver takes its puts between an answer and the step that settles it. A shard with such an answer gave no id, so 4 in 10 puts needed a claim, a second commit and a wait. The model stepped after each event, and never saw it. | A decided write no longer keeps its shard from ids. For 10,000 puts, Python's claims fell from about 90 to about 15, and its rate rose from about 1,550 to about 2,250. |
| `asyncio` made 4,900 a second | `wrap_future` wakes the loop through a socket for each write. | One wake for each batch, and no copy of plain ASCII in the checks: 175 µs a write became 130. |
| | A batch left in pieces of 8 KiB. After each, its thread waited for the interpreter's lock. | One `send` for all that fits: 5,150 a second became 6,600. |
| Go read a van in two round trips | It asked for each record, and then for each history. | It asks as `/v1/records` does: 38 ms from 30 ms away. |
| A backup of an outbox of 1.1.0 took 0.3 s a write | We blamed the libraries' new cursors. But three nodes took 16 ms. A lone voter confirms a read in the midst of proposing, so the cursor's entry waited for the next tick. | It proposes again at once. |

We also guessed that puts lacked ids because a claim's ids are taken only at the next step. Taking them at once changed nothing, and was not kept.

## On a crowded machine

`taskset -c 24-26 go run ./bench/ways -only '/(30|150)ms/100$'`, after those changes. The nodes, the proxy and the client shared three cores, and the machine's load was 60 to 160, so the waits are rough.
A second figure is from a second run, which was made of the trials that had missed their goals.

| From 30 ms away | Go | HTTP | gRPC | Java | Python | TypeScript |
|---|--:|--:|--:|--:|--:|--:|
| `flood`, a second | 24,300 | 21,800 | 15,700 | 9,700; 10,300 | 6,800 | 10,000 |
| The nodes' µs for each of those | 52 | 30 | 42 | 64; 43 | 49 | 45 |
| `tasks`, a second | | | | | 7,100 | |
| `paced`, p99 in ms | 87; 38 | | | 74 | 111; 86 | 73 |
| `puts`, a second | 6,100 | | | 2,500 | 1,700; 2,100 | 2,900 |
| `backlog`, a second | 5,600 | | | 2,700 | 3,200 | 3,200 |
| 2,000 queued, from 150 ms away, in s | 5.2; 3.7 | | | 4.2 | 4.0 | 3.6 |
| `van`, median in ms | 39 | | | 46 | 49 | 46 |

## After the quiet machine's misses

[A quiet machine](quiet-machine.md#each-way-in) missed three goals. We timed each part of the drivers, on four cores of a crowded machine.
Each figure is the median of three runs of `bench/ways` (six for Java), 30 ms away, in turn with the libraries as they were, at a load of 20 to 35.

| Trial | Cause, and change | Before | After |
|---|---|--:|--:|
| TypeScript's `puts` | A row was read, hashed and parsed again for its batch and for its result. Now writes with ids stay in memory, as in Python. A read locked the file three times, and now does once. A put read the uptime and the room's size from the system, and now a step does. These were not timed apart. | 3,340 a second, 314 µs | 3,780, 281 µs |
| Python's `puts` | The first thread that a commit woke began the next, and most others missed it. Now they join while the head is read: 10,000 puts take 168 commits for 223. A result takes one query for two: 47 µs for 96. | 2,140, 391 µs | 2,600, 346 µs |
| Java's `flood` | The 1,000 ids in flight left as one or two batches, so the client, the link and the node took turns. All four machines now leave further shards to the next call once a batch has 250 writes. | 10,270 | 11,620 |

The smaller batches have a price. With that one client the nodes took 50 µs a write for 40. Python's `flood` gained nothing (6,600), and took 144 µs for 122.
Java's `puts` stayed near 2,500, but for one run of 1,560. What they cost a busy cluster was not measured. Single runs at a load of 100 had shown far larger gains, which were noise.

Python's outbox is now bound by its interpreter: 3.4 s of processor time in 4.3 s, with no function of ours above 3%. A quarter is in the 64 threads that put.

We looked for a third round trip behind TypeScript's p99 of 92 ms, and found none. It made 4 connections in all, and its longest collection took 6 ms.
In a run with a p99 of 72 ms, that of the wait for a call was 35, and a call's median was 35. One stall of 0.1 s is enough to set the p99 of so short a trial. Nothing was changed for it.

## Where it stands

One run of each on a quiet machine of 32 cores, at commit 11942f21: `taskset -c 8-15 go run ./bench/ways -server-cpus 0-7 -only '/(30|150)ms/100$'`. Every answer was right.

| From 30 ms away | Go | Java | Python | TypeScript | Goal | |
|---|--:|--:|--:|--:|---|---|
| One client, a second | 27,900 | 13,100 | 9,100 | 11,700 | 10,000, or 5,000 for the last two | met |
| p99 at 250 a second, ms | 34 | 64 | 67 | 68 | 75 | met |
| An outbox's puts, a second | 5,900 | 2,240 | 2,980 | 3,270 | 2,000 | met |
| Its backlog, a second | 6,170 | **1,960** | 3,290 | 3,330 | 2,000 | Java missed it: see below |
| 2,000 queued, from 150 ms away, s | 3.2 | 4.2 | 3.9 | 4.1 | 5 | met |
| A van's 200 parcels, median in ms | 37 | 42 | 48 | 45 | one round trip | met |

In batches the nodes took 55 µs a write over HTTP and 38 over gRPC, against 104 on the stream, each at about 26,000 a second. That meets the goal of 1.5 times.

**Java's outbox** locked its file three times for each row that it read, read a claim's rows one by one, and prepared each statement anew. These figures are from two cores of a crowded machine, so go by the client's µs a write.
It has not run on a quiet machine since.

| | `backlog` | `puts` |
|---|--:|--:|
| Before | 417 µs, 2,700 a second | 796 µs |
| A claim's rows are read together, and statements are kept | 314 to 335 | 569 to 754 |
| And a read locks once | 248 to 297 µs, 3,800 to 3,900 a second | 538 to 580 |

**A lone request misses its goal**, which is half of what it cost the nodes in 1.1.0. These are three alternating runs of `bench/http -writers 256` on those two cores, in µs:

| | The stream | HTTP | gRPC |
|---|--:|--:|--:|
| 1.1.0 | 57, 53, 54 | 140, 153, 104 | 241, 264, 170 |
| Now | 50, 63, 47 | 123, 125, 126 | 248, 280, 245 |

Our whole handler is 19% of a node's time for HTTP, and 15% for gRPC. So no tuning of it can halve the cost. That takes [other servers](../batches.md#cost).

## What is left

- **A p99 of two round trips** in Java, Python and TypeScript. A shard has one call in flight, and at 250 a second on 64 shards one write in eight meets another. Go's stream has no such wait.
  Strict chains would make a second call safe, but all four machines assume one. Not built.
- **Large events.** The limit on unanswered ids counts 512 bytes as one write, so half a megabyte is in flight at most. That is 700 to 950 events of 8 KiB a second from 30 ms away, and about 350 from an outbox.
- **A file of 1.1.0** takes three round trips for each write of a shard, as each has a stream of its own. Shards go side by side.
