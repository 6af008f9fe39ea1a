# Every way in

## 1.4.0 beside 1.3.0

**We found no way in that steadily takes 1.4.0 half again as much processor time as it took 1.3.0.** Some short trials did, and repeats did not bear them out.
Backups and writes of large events come nearest, at up to 1.3 times on the nodes. Every answer that the tools check was right.

These runs compare 5efaa1182 with aca921a3. Three nodes and their clients shared four or eight cores of a machine whose load average was 70 to 220, and the two versions ran side by side unless a row says otherwise.
So the waits are rough, and the same trial's processor time varied by up to twice from one minute to the next. Compare the two figures of a cell, and not one row with another.
Each cell has **1.3.0 / 1.4.0**. A single figure is one run, and a range is of two to four. The nodes' time includes what they use when idle. We counted no packets.

### Writes

These are from `bench/ways` with no added round trip, in µs for each write. The two versions drifted apart in this run, so they did not meet the same noise.

| | Nodes, event of 100 B | Client | Nodes, event of 8 KiB | Client |
|---|--:|--:|--:|--:|
| Go, asynchronous | 21 / 24 | 10 / 10 | 265 / 340 | 75 / 90 |
| Java | 34–41 / 30–37 | 68–95 / 90–110 | 490 / 470 | 835 / 815 |
| Python | 66 / 61 | 159 / 169 | 465 / 425 | 380 / 350 |
| Python's `asyncio` | 58 / 49 | 137 / 138 | 325 / 390 | 380 / 440 |
| TypeScript | 41–47 / 37–50 | 92–111 / 67–93 | 385 / 579 | 380 / 400 |
| HTTP, batches of 250 | 29 / 25 | 15 / 13 | 370 / 310 | 90 / 60 |
| gRPC, batches of 250 | 22 / 24 | 7 / 6 | 335 / 330 | 20 / 20 |
| Go's outbox: puts | 113 / 141 | 164 / 156 | 620 / 770 | 790 / 780 |
| Java's | 205 / 163 | 644 / 575 | 980 / 820 | 3,200 / 1,870 |
| Python's | 240 / 181 | 362 / 373 | 790 / 650 | 1,310 / 1,210 |
| TypeScript's | 126 / 168 | 241 / 251 | 500 / 820 | 1,020 / 1,060 |
| Go's outbox: a backlog | 61 / 55 | 102 / 101 | 660 / 530 | 710 / 720 |
| Java's | 118 / 92 | 319 / 247 | 630 / 780 | 1,460 / 1,400 |
| Python's | 90 / 86 | 278 / 267 | 620 / 580 | 1,050 / 1,050 |
| TypeScript's | 191 / 107 | 239 / 220 | 580 / 750 | 870 / 1,080 |

The trials with 8 KiB last a second or two, and scatter widely. We repeated the worst three times. TypeScript's writes took the nodes 1,520–1,875 / 1,445–2,115 µs, its puts 1,730–2,770 / 1,970–3,100,
and Go's writes 1,379–1,470 / 1,315–2,240. Those runs had eight cores for four, and we did not find out why both versions took four times as much as in the table.
Longer runs, of `bench/http -writers 4 -batch 32 -event 8192 -ways stream`, gave 752 / 830, 446 / 502 and 541 / 695. So a large event seems to cost the nodes 10 to 30% more than it did.

Lone requests are from `bench/http`, in µs of the nodes. Its first run over HTTP gave 144 / 220, and three further pairs gave 185 / 181, 254 / 252 and 181 / 192.

| | The stream | HTTP | gRPC |
|---|--:|--:|--:|
| 256 writers, 100 B | 79 / 73 | 144–254 / 181–252 | 287 / 266 |
| 64 writers, 8,000 B | 318 / 278 | 391 / 444 | 500 / 467 |

| | 1.3.0 / 1.4.0 |
|---|--:|
| The standard load with follow-ups at 20,000 a second, µs of the nodes | 79–81 / 83–86 |
| `bench/parts` with 256 clients: plain writes a second | 11,200 / 13,500 |
| Each with a follow-up | 10,600 / 9,500 |
| Each with a second record in `with` (run alone) | none / 5,100 |
| **A light load's median**, in ms, at 1,000 a second on 2,000 shards, three runs in turn | 1.48, 1.39, 1.25 / 1.47, 1.32, 1.21 |
| Its p99 | 12.8, 5.1, 2.8 / 10.7, 2.9, 4.2 |
| `bench/idle`, % of one core | 17.6 / 18.0 |

### Reads

These are from the new `bench/reads`, in µs of the nodes for each record or event. Its store has 10,000 parcels, all in memory. [Cold reads](../cold-reads.md) were not timed again.

| | The stream | HTTP | gRPC |
|---|--:|--:|--:|
| A strong read, 32 readers | 171 / 225 | 374 / 301 | 546 / 526 |
| The same, 8 readers | 970–1,299 / 673–694 | 759–814 / 609–931 | 973–1,082 / 828–956 |
| A stale read, 32 readers | 136 / 120 | 138 / 141 | 283 / 275 |
| 200 records in one call, 32 readers | 20 / 18 | 15 / 17 | 11 / 14 |
| A history of four events, 32 readers | 73 / 51 | 69 / 54 | 66 / 66 |
| A page of 1,000 events of 100 B, 8 readers | 1.5–1.6 / 1.5–1.6 | 5.0–5.7 / 4.5–5.7 | 2.1–2.2 / 2.3–2.4 |
| The same, newest first | none / 1.6 | none / 5.2 | none / 2.0 |
| A page of 132 events of 4,000 B, 2 readers | 30 / 30 | 78 / 72 | 39 / 35 |

A van's 200 parcels with their events took the nodes 12 to 26 ms through each library, in both versions.

### A whole store

[`whole-store.sh`](ways-in/whole-store.sh) fills 256 shards with parcels of ten events. The figures are seconds of processor time.

| | 10,000 parcels: nodes | Command | 300,000: nodes | Command | The nodes' reads | Wait, s |
|---|--:|--:|--:|--:|--:|--:|
| `export` | 0.43 / 0.43 | 0.17 / 0.19 | 1.7 / 1.9 | 0.6 / 0.6 | 5,500 / 6,900 | 2.1 / 2.4 |
| `list --json` | 0.32 / 0.25 | 0.29 / 0.29 | 12.3 / 9.7 | 6.5 / 6.5 | 565,000 / 444,000 | 33 / 29 |
| `changes` | 0.76 / 0.83 | 0.43 / 0.53 | 4.3 / 4.0 | 8.1 / 7.9 | 20,400 / 30,700 | 17 / 18 |
| `backup` | 0.36 / 0.48 | 0.65 / 0.69 | 1.2 / 1.4 | 2.9 / 2.8 | 12,600 / 10,700 | 3.2 / 3.3 |
| `export --from` that backup | 0.17 / 0.18 | 0.96 / 0.91 | 0.7 / 0.7 | 3.6 / 4.0 | 2,900 / 3,300 | 6.7 / 7.0 |
| `restore` | 19 / 20 | 1.2 / 1.2 | 30 / 32 | 2.4 / 2.3 | 179,000 / 199,000 | 71 / 72 |

With 231 MB, `bench/backup-rates` took the nodes 7.3–8.4 / 9.6–10.5 s a GB for a backup, and 52–54 / 56–57 for a restore. Each restore had the original's records.

`import` is new. In `bench/import`, 10,000 rows of CSV took 0.1 s, and 300,000 took 1.0 s, with 2.4 s on the nodes. Parcels of ten events took 0.3 s for 10,000, and 2.3 s for 100,000, with 11 s on the nodes.

### Two changes

| Change | Before | After |
|---|--:|--:|
| A page of a history is written as JSON by hand. The nodes' µs for each of its 1,000 events, side by side: | 7.7, 7.1, 8.3 | 3.9, 4.6, 5.2 |
| The same, newest first | 6.0, 8.6, 9.0 | 3.1, 3.7, 4.7 |
| A history of four events, in turn | 74, 78, 83 | 75, 83, 72 |
| `waybill list --json` fetches the next page while it prints. Seconds for 100,000 records in 256 shards, in turn: | 2.8, 2.9, 2.9, 3.9 | 2.1, 2.3, 2.5, 2.6 |
| The same in 2,000 shards | 6.5, 3.5, 3.7 | 4.6, 3.4, 2.8 |

Neither changes a byte of the output. With eight readers, the short history had first seemed a fifth dearer after the change, in three pairs of three. The longer runs in the table did not bear that out.

### The gaps, and what stands in the way

| Gap | Cause | What stands in the way |
|---|---|---|
| **A list is the worst.** In one run of each version, in turn and after the changes above, a million records in 2,000 shards took 95 / 59 s, and an export 6.3 / 6.7. The nodes took 119 / 98 s, against 10. | Each page of 1,000 proves and visits every shard: 6.8 / 4.1 million reads, against 28,000. The command takes 23 µs a record to decode and print, against 3. | [Larger pages](../lists.md#listing-a-whole-store) need a new request, and the protocol was frozen. |
| A lone write costs the nodes two to three times the stream's over HTTP, and over three times by gRPC. Batches close that gap. | Go's HTTP and gRPC servers, [as measured below](#where-it-stands). | It takes other servers. |
| A restore of 10,000 records takes 67 / 66 s. | It waits about a minute for [its fence](../backup.md) before it opens. | That wait keeps a refused write from applying later. |
| A long history over HTTP still costs about twice the stream's. | The asked node decodes the owner's page, and encodes it as JSON. We took no profile after the change. | Nothing known. |
| 32 readers of one feed's full pages got 503 `OVERLOADED` over HTTP from both versions, and the like by gRPC from 1.4.0. Eight did not. | A large answer is refused while the owner's link to the asked node is full. | The bound is meant. The Go library asks again, and a plain client must. |
| A read takes the nodes 0.6 to 1.3 ms with eight readers, and far less with 32. | Probably [haste](../light-load.md): a calm node spends its idle processors on short waits. | It is the price of the median above. |
| A backup costs the nodes 20 to 30% more than in 1.3.0, and a write of 8 KiB 10 to 30% more. Changes make half again as many reads, for the same processor time. | Not traced. [Borrowed texts](../borrowed-texts.md#what-readers-pay) are the likely cause for changes. | Tracing them takes a quiet machine. |

## The first run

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
