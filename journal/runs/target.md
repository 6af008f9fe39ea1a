# A third of the target

## The question

The target is the largest carrier's peak: 400,000 writes a second of [the aged load](../aged-load.md) on 36 machines of 8 cores, in three regions that are 12, 20 and 25 ms apart.
A write's p99 is to be 50 ms from each region. If a region is lost, answers come again in 2 s, with a p99 of 100 ms. Each change reaches a consumer within 5 s.

**Does a third of that hold, with TLS, narrow tokens, a backup, a consumer and Java's library beside it? And is every write kept through a lost region, a reboot meanwhile, the loss of all power and a restore?**

One machine can't say. Twelve such nodes and their load need five times its cores, its nodes share one disk and one kernel, and it can't lose power.
No version since 1.0.0 has run on separate machines. The smallest fleet that answers has 12 machines for the nodes, 9 for the load, and 3 for the backup's bucket, the consumer and Java.

## The answer

**Every write was kept, and the rate was carried. Most of the target's waits were missed**, so we did not go on to 36 machines.
The story ran three times, with the same settings, seed and faults. Fixes came between the first two. The last is of 1.2.0, on new machines whose hosts were quieter, and that is probably most of its gain.

| | Target | First, `5df1b140` | Second, `702b0522` | Last, `16a7f7c4` |
|---|--:|--:|--:|--:|
| Writes audited, with the fill | | 70,384,920 | 79,180,918 | 79,184,067 |
| Lost, doubled, reordered or stale | none | none | none | none |
| Applied a second, over all faults | 133,000 | **104,700** | 133,000 | 133,000 |
| Before the faults: p50 and p99, ms | p99 50 | 45, **159** | 48, **133** | 35, **68** |
| A region is cut off: the longest wait | 2 s | **2.5 s** at first | **2.9 s** | 1.7 s |
| p99 from 10 s after that | 100 ms | **collapsed** | **220 ms** | **113 ms** |
| Another machine is off for 5 or 6 s meanwhile: the longest wait | 10 s more | **209 s** | **18.0 s** | 13.6 s |
| The same for Java's hub servers | 10 s more | **22.6 s** | **18.2 s** | **20.2 s** |
| The region returns: the longest wait | | in that backlog | 9.8 s, in that backlog | 0.87 s |
| All power is off for 6 s: the longest wait | 10 s more | **in that backlog** | 15.1 s | 11.4 s |
| Changes' longest lag: before the faults, and at the cut | 5 s | 2.4, **11.0 s** | 1.0, **5.2 s** | 1.2, **7.1 s** |
| Changes that came twice, or out of order | none | none | none | none |
| The longest time between two cuts of the backup | | 24 s | 19 s | 47 s |
| The restore, which gave the same records | | 27 GB in 144 s | not run | 29 GB in 91 s |
| CPU withheld before the faults: the median node's, and the worst's | | 9%, 40% for a minute | 10%, 31% | 3%, 12% |
| The same for the load's machines | | 6%, 49% | 13%, 56% | 5%, 23% |

The first two audits say that `bounded-wait` was broken. The last found no promise broken. Java's writes are not in the audit: their results and records were checked by the program that sent them.

In the last run, p99 before the faults was 61, 64 and 74 ms from the three regions. Over all three it was 65 before the backup began. A write then took 161 µs of the nodes' CPU, and 5.1 KB of their disks' writes. No node passed 1,251 MiB.

## How it was run

[bench/target](speed-left-out.patch) has the steps. These were the settings:

    DURATION=420 JAVA_HUBS=8 MACHINE_MEMORY=1400M
    SERVE_FLAGS="--memory 1280MiB --window 60s --keep-outcomes 90s --retained-log 1GiB"
    LOAD_FLAGS="--aged 18000000 --rate 133000 --scanners 100000 --hubs 500 --clock-error 50ms"

| Second | |
|--:|---|
| 0 | The consumer runs, in four parts. Java's hub servers add 2,000 writes a second from the far region. |
| 60 | Three workers begin a backup to SeaweedFS, with its full copy. |
| 200 | The four nodes of region a, which own half of the shards, are cut off. Its clients go on, with the other regions. |
| 270 | A machine of region b loses power, and reboots. A quarter of the shards have no majority meanwhile. |
| 300 | Region a returns. |
| 380 | All twelve lose power, with whatever they had not synced. |
| 420 | The load reads every parcel back with its history. Then the nodes are wiped, and the load's nine machines restore the backup. |

**Harder than the target.** The machines were virtual, and their hosts withheld much of their CPU, each by turns. Up to three nodes at a time gave their shards away for that.
All traffic went through tunnels, which took about one of each machine's cores. Processors may differ between machines, and speeds between runs.
A node had a fiftieth of the target's memory, and all of its connections. A process could open only 20,000 files, so with a region gone, the next one's nodes turned clients away at 17,952.

**Easier.** A node's files were 5 to 7 GB, or **4 times its memory and not 20**, as the disk that could lose power had 8 GiB. Most records were therefore in a cache: a write took 0.1 to 0.6 reads, where [a cold store takes 0.78](../aged-load.md#the-roofline).
The disks were not slowed. Packets could have 60,000 bytes, and none was lost. The run took seven minutes, and the region was away for 100 s.

**What the checks can't see.** The audit allows 50 ms for each load machine's clock. About 8 million of the fill's writes expired before they were read back, as planned, and the audit calls up to 293,265 more unread. We take those for the ones that only set a deadline, which the load checks and the audit does not.
It checks no effect on a key that may have been written after its expiry, but no run had such a key.
The restore was compared by a digest of every record that was not about to expire, and of one in 32 histories, but not by outcomes or deadlines.
The consumer counted just as many writes as were acknowledged. In the first story it had 13 more, which is within the 50,955 whose clients gave up.

## A colder store

One more trial, on the last run's machines and code, had a store of **8 times the memory**, on a larger disk that could not lose power. It had `DURATION=150` and `--aged 60000000 --trace= --check-time 10s`, and no backup, consumer, Java or audit.
The load checked every answer, and read a sample of 954,000 parcels back. None was wrong. The median node's host withheld 5%.

| Seconds | Applied a second | p99 | Longest | Reads a write |
|---|--:|--:|--:|--:|
| 0 to 89 | 133,000 | **65 ms** | 0.39 s | 0.65 |
| 89 to 100, as region a is cut off | 133,000 | 976 ms | 1.7 s | |
| 100 to 150, without it | 133,000 | 91 ms | 1.1 s | 0.71 |

## What we found

**A trial with `--memory 768MiB` carried only 50,000 a second** (`0d666e81`), and we stopped it. Three hosts withheld 30 to 60%, so one node got 500 shards. With 11,000 connections its heap was full, and it collected without a pause.
We raised the memory, and took three other machines once, which proved little better. **Allow 10 KB of heap for each connection.**

**In the first story the cluster sank to 60,000 a second, half a minute after the cut, and stayed there until it lost power.** Three things met on one node:

- Its heap had 600 MB live, and was collected up to six times a second. The deadlines of 500 shards were 100 MB of that, and half of all objects. They now [have no pointers](../aged-tail.md).
- The backup, the consumer and catching up made two thirds of the garbage, as their buffers grew by a quarter at a time. Those are now sized first, or used again. With that and the last change, two nodes allocated 3.1 and 4.4 KB a write before the faults, down from 6.4 and 5.6. We did not measure the two apart.
- Once it was behind, [its busiest key starved](../admission.md#turns-starved-a-busy-key). Retries of that key then took its time, and filled the hub servers' places.

**A consumer whose node was cut off waited 7 s for it, or 35 s if a page had begun**, as the rehearsal showed. Its next node could then wait 2 s for each lost peer in turn, or 12 s within a reply.
Go's library now has a quiet node race a few others to `/readyz`, and leaves it if it loses by far. A shorter time-out would have failed slow links. A node gives up a query when its heartbeats do. The other libraries are unchanged.

**What is left.** With a region gone, four nodes own all shards, at 33,000 writes a second each. The target's sums assume 17,000, with owners in all regions. Their rounds were then up to 80% busy in the second run, so a backlog took a minute to drain, against seconds in the last.
The rebooted node served 3 to 6 s after its start. We can't say how much of the calm p99 is the hosts', nor why Java's writes waited longer for the reboot.
A node that has no file left resets an operator's connection too. That may be why, in the last run, another worker took over the backup's cuts at the reboot. It first read back what was saved, hence the 47 s.
The worker that it replaced ended with "no cut was saved" when it was stopped, which misleads. We also mended the bucket's ports in that run, near second 350, and did not look into either.

**Not run:** the target's 600,000 reads, a store of 20 times the memory, slow disks, and a region that is away for hours.

## In format 9

**Does a third of the target hold in format 9?** That is 133,000 aged writes a second at a p99 of 50 ms, and 100 ms with a region gone. The cluster begins on 1.3.0 and is upgraded node by node, and atomic writes run beside the load.
The reasons for real machines are those above. This run has 12 machines of 8 cores for the nodes, 12 of four for the load, and two for the bucket, the consumer and the atomic writes.

### The answer: no

**Every write was kept, and the rate was carried until a machine rebooted with a region gone. The cluster then sank to 60% of the rate, and did not recover before the load ended.** The calm p99 was missed by far.

It ran once, at commit cda230b2 with [the rig's patch](target-in-format-9.patch) and [the notes of single writes](follow-writes.patch). That is before [the collector's fix](../bugs/collector-keeps-an-overload-going.md) and [the fix for starved hot owners](../bugs/starved-hot-owner-passes-for-busy.md).
The settings were those above, but the load ran for 300 s, and Java had no part. A node's files were 4.4 to 5 GB, or between three and four times its memory.
Before the faults, the hosts withheld 2 to 43% of the nodes' machines, with a median of 15%, and 1 to 23% of the load's. No machine is left out.

| Seconds | | Target | Measured |
|--:|---|--:|--:|
| | The upgrade from 1.3.0 under 20,000 writes a second, with every answer checked but no audit | no write stops | 12 nodes in 30 s; the longest wait was 1.1 s |
| | [Writes audited](fleet/format-9/target-audit.txt), with the fill | none wrong | 60,375,286, and none wrong |
| 0 to 67 | Calm: p50 and p99 | p99 50 ms | 56 and **248 ms** |
| 67 to 143 | The backup takes its full copy | p99 50 ms | 63 and **212 ms** |
| 143 to 153 | Region a is cut off: the longest wait | 2 s | **3.1 s** |
| 153 to 188 | Without the region: p99 | 100 ms | **750 ms** |
| 188 to 224 | A machine of region b is off for 5 s: applied a second | 133,000 | **113,000** |
| 224 to 274 | The region has returned: applied a second | 133,000 | **81,000** |
| 274 | All power is off for 5 to 8 s: the longest wait, in that backlog | 10 s more | **80 s** |
| | Changes: the longest lag before the backup, before the faults, and in all | 5 s | **11, 23 and 124 s** |
| | Changes: the count, and those out of order | | the load's 39,243,142 exactly, and none |
| | Atomic transfers, at 200 a second | | 77,211, with every balance right; p50 252 ms |
| | The restore, in two calls because we stopped the first | | about 21 GB in 4 minutes |

The audit found the promise of 10 s broken for 6.4 million writes, and the load never sent 1.7 million more. About 6 million of the fill's writes expired before they were read back, as planned, and 40,485 others were not read back.
The restored records had the same digests, for the counters and a fifth of the parcels. The target's 600,000 reads were not run.

**Why the calm p99 was missed.** A typical write spent 70% of its 57 ms in transit, 9% waiting for rounds, 8% computing and 3% on disk. The distances alone ask for 13 to 37 ms.
The slowest 1% spent 62% of their time waiting for admission, the clock or the store, and nearly all that was on one node. Its host withheld 34%, and it served half as many writes again as its peers, since a worse neighbour had given its shards away.
That node's p99 was 508 ms, and the six other owners had 97 to 135. It kept its shards, probably because its load excused it. The fix for starved hot owners aims at that, and has not been tried here.

**Why it sank.** [The bug's page](../bugs/reboot-without-a-region-sinks-the-rate.md) has what we saw. [The first story above](#what-we-found) ended in much the same way, and some of the changes that ended it then were [left out of the release](../unpublished-release.md).

## In 1.4.0

**Does a third of the target hold on the code that is released?** The run above came before three fixes that aim at its misses: the collector's, the one for starved hot owners, and the early relief of an overloaded owner.
It also lacked the target's reads, and its restore was interrupted. So we ask:

1. Do 12 machines of 8 cores carry 133,000 aged writes a second at a p99 of 50 ms, and 100 ms with a region gone? If not, what rate meets the 50 ms, and where does the time go?
2. Does the cluster recover from a reboot while a region is dark, and is every write kept through that, an upgrade and a loss of all power?
3. Do 200,000 reads a second, beside 67,000 writes, have a p99 of 100 ms? Does each change arrive within 5 s? Does a restore reach 116 MB a second for each node, which is the target's four hours?

The reasons for real machines, and for this many, are those above.

### The answer: no

**We found no wrong answer, and the cluster carried the rate through every fault of the full story. It missed the target's waits, its reads and its rate of restore.** The changes met their 5 s except during faults.
A second story, with less memory, [sank after the region's return](#with-less-memory).

The nodes ran commit 09873448 unchanged. The load and the checks were built with [the rig's patch](target-in-format-9.patch), and [one script](target-steps.patch) did each step. Each story and trial ran once, unless the tables show more.
There were 12 machines of six cores for the load, and three of eight for the bucket, the consumer and the atomic writes. The consumer read in twelve parts, where it had four before.
Traffic went through tunnels on the machines' own cores. Processors may differ between machines, and speeds between runs.

**The nodes had `--memory 4GiB`, and not 1280 MiB.** The target's nodes have 64 GB for the same rate and connections, so a cramped heap is no part of the question. The price is a warmer store.
A node's files were 5.1 to 5.8 GB, or about 1.2 times its memory with the kernel's cache, where the target asks for 20. The long log kept 1.5 GiB, the window was 60 s, and outcomes were kept for 90 s.

**No machine is left out.** In the calm minute the hosts withheld 4 to 39% of the nodes' machines, with a median of 14%, and 2 to 42% of the load's, with a median of 10%.
Three of region a's four machines lost 30% or more and gave their shards away, so five owners did the work of eight.

| Seconds | | Target | Measured |
|--:|---|--:|--:|
| | The upgrade from 1.3.0 under 20,000 writes a second | no write stops | 12 nodes in 61 s; the longest wait was 0.9 s |
| | Writes audited in the upgrade, and [in the story with its fill](fleet/1.4.0/target-audit.txt) | none wrong | 1,342,711 and 74,893,261, and none wrong |
| 0 to 64 | Calm: p50 and p99 | p99 50 ms | 54 and **175 ms** |
| 64 to 143 | The backup takes its full copy | p99 50 ms | 55 and **210 ms** |
| 143 to 154 | Region a is cut off: the longest wait | 2 s | **7.0 s** |
| 154 to 188 | Without the region: p99 | 100 ms | **995 ms** |
| 188 to 227 | A machine of region b is off for 5 s: applied a second, and the longest wait | 133,000; 10 s more | 132,000; **15.7 s** |
| 227 to 300 | The region has returned: the same | 133,000 | 134,000, but 113,000 for ten seconds; **11.1 s** |
| 300 to 338 | The region owns shards again: p99 | 50 ms | **250 ms** |
| 338 to 390 | All power is off for 6 s: applied a second, and the longest wait | 133,000; 10 s more | 133,000; **27 s** |
| | Changes: the longest lag before the faults, and after the return | 5 s | 1.0 and 1.8 s |
| | The same at the cut, the reboot and the loss of power | 5 s | **9.7, 10.6 and 19.7 s** |
| | Changes that were doubled, skipped or out of order within a key | none | none of 52,720,472 |
| | Atomic transfers, at 200 a second | | 79,414, with every balance right; p50 217 ms |
| | The restore | 116 MB a second for each node | **13**: 26 GB in 166 s |

The audit found the promise of 10 s broken for 2.1 million writes. About 7.7 million of the fill's writes expired before they were read back, as planned, and 179,722 others were not read back.
The consumer began about three seconds after the warm-up did, and counted 142,889 fewer writes than the load. So this run can't show by the count that no key's first or last change was missed. [A repeat in small](../proofs.md#the-177-cases-and-the-consumers-count) missed none.
The upgrade was finalized after its load had ended. The restored cluster had the same digests for the counters, the accounts and 443,000 parcels.

**The backup had no cut until the load had ended.** Its full copy went at about 90 MB a second, and the faults came before that copy was whole. A disaster in those minutes would have found nothing to restore.

**The restore** spent 74 s checking the backup, and the rest sending it. The check's last 36 pieces took over 30 s of that. The bucket's one gateway was near the limit of its tunnel when we looked, and the nodes had idle time.
So the figure is partly the rig's, and a backup this small says little about hours. The target's rate is not shown.

### Why the calm p99 was missed

**We found no rate that meets 50 ms on these machines.** Two more trials followed single writes, with [that patch](follow-writes.patch) less its two settings, and with no backup or consumer. Both were audited, and kept every promise.

| Writes a second | p50, ms | p99 | p99 from regions a, b and c | Withheld from the median node, and the worst |
|--:|--:|--:|--:|--:|
| 133,000 | 57 | 310 | 310, 305, 315 | 15%, 53% |
| 13,300 | 43 | 135 | 115, 120, 155 | 16%, 63% |

At the full rate [a typical write](fleet/1.4.0/target-phases.md) spent 73% of its 56 ms in transit, 9% waiting for company, 8% waiting for rounds, 7% computing and 2% on disk.
The distances alone ask for 12 to 37 ms, so a write from region c to an owner in region b has 13 ms for everything else. At a tenth of the rate, the median from region c was already 53 ms.

The tail was the hosts'. In 89% of the slowest 1% of writes, a node's core stood still for a third of the longest step. One owner had 70% of those writes: its host withheld 53%, and it kept up to 381 shards.

| The most that a host withheld on the write's way, in that second | Share of writes at 133,000 | p50 and p99, ms | Share at 13,300 | p50 and p99 |
|---|--:|--:|--:|--:|
| Under 10% | 13% | 37, 75 | 8% | 31, 49 |
| 10 to 20% | 22% | 47, 124 | 15% | 31, 54 |
| 40% or more | 35% | 104, 326 | 54% | 55, 158 |

The last column rests on 700 sampled writes, so its p99 is rough. Quiet hosts might just meet 50 ms at a tenth of the rate, and would probably miss it at the full rate.
**What stands in the way** is the distance, and [an owner that keeps its shards while its host starves it](../bugs/reboot-without-a-region-sinks-the-rate.md#on-twelve-machines). We made no attempt at either in this run.

### The reads

A third of the target is 200,000 strong reads a second beside 66,700 writes, at a p99 of 100 ms. A third of the reads ask for a whole history. Both trials took 35 s, on a store that fitted in memory, and the load found no wrong answer in either.

| Trial | Reads: p50 and p99 at each load machine | Writes: p50 and p99 | Withheld from the median node, and the worst |
|---|--:|--:|--:|
| 3 million parcels, and 12 s of warm-up | 6 to 9 s, and **20 to 22 s** | 6.7 and 21 s | 21%, 59% |
| 1 million parcels, and 30 s of warm-up | 53 to 112 ms, and **636 to 713 ms** | 70 and 595 ms | 17%, 50% |

The first trial began while region a had given nearly all its shards away, so four owners met the whole load and fell behind. We therefore ran the second, with a longer warm-up.
It carried the rate. Its busiest owners spent about 80% of their time in rounds, and the two machines whose hosts withheld 45 and 50% had thousands of calls waiting as they took shards back.

### Two audits raised an alarm

The last two audits, of the second trial of reads and of the patched story below, called `fresh-reads` and `shard-order` broken. The audit allows 50 ms for each load machine's clock, and by then the clocks had drifted **131 ms** apart.
We measured each clock against one machine's, took that offset out of the trial's trace, and audited it again with the same 50 ms. Its 100 cases were gone, and every promise was kept.

The patched story's trace was already deleted, so **its 177 cases were not checked again**. The three stale reads that its report shows were 5 to 12 ms beyond the allowance, which the same drift would explain. That build is not the released one.

### With less memory

We played the cut, the reboot and the return twice more with `--memory 1280MiB`, 3.8 million parcels, and no backup or consumer. [The bug's page](../bugs/reboot-without-a-region-sinks-the-rate.md#on-twelve-machines) has both runs.
In each, the host of one of the four remaining owners withheld about half of its processors for a while, and the whole cluster's rate then fell to 29% and to 53%.
