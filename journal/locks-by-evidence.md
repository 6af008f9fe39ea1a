# Locks that end by evidence

## The problem

In 1.4.0 one timer of a second, `lockTime`, made six decisions about [writes with parts](atomic-writes.md). It ended an attempt, refused waiters, asked about a lock,
paced that question, gave up on a commit, and guessed that another node had given up. Some of those must be quick, and some must outlast a remote commit, so no value was right.
Seven scripts of an independent test showed writes that waited far too long, or for ever.

The simulator had seen none of it. It asked only that writes end once all is well, and its disks and links were all alike. `TestWritesWithPartsMakeProgress` now gives
them unequal speeds, and counts the commits that the oldest write takes. **1.4.0 broke that bound in 12 of the first 150 seeds.** A first version, with shorter runs
and fewer clients, caught it in only 1 of 100.

## The rules

[`lock/doc.go`](../internal/engine/lock/doc.go) has them. These are the choices behind them.

| Question | Choice | What lost, and why |
|---|---|---|
| How does a home tell a slow shard from a dead one? | It sends a waiting prepare again at each tick. The shard gives the copy the place, and answers the one before. | The router's word takes 4 s. A timer that doubles sets the oldest write back several times. |
| Who decides, if the client is between two tries? | The home makes a copy of the write, and judges it as any late copy. | To hold the locks for the retry needs a timer. To release them starves a client that backs off. |
| What does a younger write lose to an older one? | The one lock. It keeps its other locks and places. | To begin again cost every round trip anew. |
| When is the end of a lock asked for? | Not before its vote has left. | A write with one part was often stopped just as it could have been decided. |
| How does a shard learn of an abandoned lock? | A new owner asks about all. Others ask when the news of a home's new term comes. | To ask whenever a plain write meets a lock would let plain writes starve the attempts of a 1.4.0 home. |
| How does a question spare a live attempt? | By the field `ends`, which a question did not use. | A node of 1.4.0 refuses a request with a field that it does not know. |
| What of an attempt that queues for a busy record? | After a second it gives its other locks back, and asks again when it has its turn. | Plain writes to those records would wait as long as the queue. |

**A second is still in the code**, as `patience`. Silence can only be told by time. It says when a shard or a home counts as silent, when a lock is first asked about, and when a client is told `LOCKED`.
A wrong guess costs an attempt some locks, and it then waits twice as long. Safety rests on none of this.

**Beside nodes of 1.4.0** nothing new is stored, and no new field is sent. An old home takes a sparing question as one that ends the lock, at the age at which it would have given up anyway.
An old part's shard does not answer the earlier copy of a prepare, and so looks silent after a second. Writes that involve an old owner thus keep the old stalls.

**A mistake that the simulator found.** A lock that had lasted was first asked about at every tick. With a very short queue for admission, those questions kept out the delivery with the ends for ever. Now they are a second apart.

**A wrong guess.** We expected prompt questions to mend [`parts-on-slow-disks`](bugs/parts-on-slow-disks.md). They took it from 13.4 s to 12.3 s. The rest was in when a node begins its syncs.
We also designed an answer that frees the lock of an earlier term without a commit. It would save one commit after a failover, and was not needed.

## Follow-ups and locks

**Busy locks.** A delivery that waits for a lock keeps writes off its other records, if they are younger than all that hold locks there. It never waits for a write that it keeps out, so there is no deadlock.
One client's writes that are held in order do the same. To let a delivery end younger locks would have starved writes with several parts.

**Any lock.** From format 10 on, the target keeps a follow-up that meets a lock as a private record, and applies it once the record is free.
At first it did so only for a lock that was a second old. But a write with a lock may be waiting for a trail, and so for that very line. A recorded run with hot records then had waits of 30 s, and without that second 1.9 s.
At first, too, all of them applied in the entry that ended the lock, but the simulator showed that this broke the bound on pending bytes. We found no safe way in format 9:

- If the source moved the follow-up to the back of its line, a late copy of the first delivery could apply it too.
- If the target queued it to itself, an owner of 1.4.0 would let later follow-ups for that key pass it.

## The order of follow-ups across homes

Two writes to one record may have different homes, if the record is a part of either. Their follow-ups for one key then took different lines.

| Option | Outcome |
|---|---|
| Queue the follow-ups with the part's commit | That keeps the part's order, and loses that of the write's own key and of any other part. |
| Hold the lock until the follow-ups are done | A dead target would keep sound records locked, and a follow-up for the write's own part would wait for ever. |
| Answer `APPLIED` only then | It mends one client's sequence, and no other. |
| Let the later follow-up wait at its target | No write would wait. But one dead home would stop the lines of healthy ones, and a recovery could lose what is waited for. |
| **Let the later write wait** | Chosen. It waits only if it shares a record and a follow-up's key with an earlier write of another home, whose follow-up is still on its way. |

The record's shard logs a trail with the part's commit, and asks the home at each tick how far that line is done. It asks at once if a write waits, and asks the follow-up's target if the home does not answer.
The trails in a shard are bounded only by what their homes can queue.

## Figures

All of these are from a machine that other work kept busy, so they are rough.

| Script | 1.4.0 | Now |
|---|---|---|
| `slow-followers-starve-parts` | No end in 90 s | 7 s |
| `far-parts-give-up-too-soon`, longest wait | 13 to 33 s | 4.9 and 4.2 s |
| `dead-part-locks-a-sound-record`, longest wait | 48 to 62 s | 0.25 and 0.22 s |
| `orphan-lock-outlasts-failover`, after a crash and after a pause | 1.1 to 1.6 s, and 2.2 to 2.7 s | At most 0.08 s, and 1.04 s |
| `parts-on-slow-disks`, with the pause | 13.4 s | 7.9, 8.4 and 8.8 s |
| `burst-livelocks-a-hot-part`, writes a second before and 40 s after | 43, and 4 or 5 | 41, and 35 |

**With default settings, a hot part gets its rate back.** On a quiet machine at 2640ec35, `burst-livelocks-a-hot-part` found rates of 703, 674 and 694 writes a second, with one thread for each node.
From 30 to 40 s after a burst of 15,000, they were 620, 650 and 710, and the backlogs were shrinking. Earlier runs on a busy machine had varied too much to show that.

**What it costs.** These are three alternating runs of `bench/parts` for 4 s, with 1,000 clients, three nodes on three shared cores, and data in memory.

| Writes a second | 1.4.0 | Now |
|---|---|---|
| Plain | 13,200; 27,800; 23,500 | 23,000; 25,800; 26,600 |
| With a part | 13,200; 16,200; 15,400 | 15,100; 12,800; 11,600 |

Plain writes can't be told apart. Writes with a part may have lost up to a quarter, though the spread is as large. Each now logs [a note of its id](bugs/part-id-looks-unapplied.md), and its home encodes the request once.
[On a quiet machine](runs/after-the-speed-work.md#what-the-fixes-cost) they lose nothing.

## The seeds that failed the check of progress

It failed in 5 of 1,200 fresh seeds. Its bounds were not changed. Run one with `-run MakeProgress -progress-seed N`.

| Seeds | Cause |
|---|---|
| 99000851 | A bug: [two homes gave one name to their locks](bugs/two-homes-give-one-name.md). |
| 99000494, 99000955 | The check was wrong. Twelve writes had the same seq, and it took the first that was made for the oldest. It now ranks them as the rules do. |
| 99000830, 99000987 | The check was wrong. A slow node sent the client away, which then rested for a second. It now tries another node at once, as the manual says. Our first change did that after any `NO_OWNER`, and a second reader showed that it then missed a planted fault. It now does so once, for a node that the run has slowed. |

An independent reader of format 10 saw that the slots of trails shrank only when all were blank at once. On a busy shard, each new owner would then have read as many as the longest outage had needed.
They now shrink from the end once most are blank.

## What is left

After those fixes, 5,000 fresh seeds with parts passed in format 9, and all but one of 5,000 in format 10. Seed 8109900000055003208 has not worked off its backlog 45 s after the faults.
It shrinks the calls that an owner, a round and a route may hold to one or two each. Writes that wait for `after` then take those places, and about one write ends each second. No answer is wrong.
We let deliveries pass the route's limit, so that the ends of locks could not be kept out. The seed still failed, and that change was dropped.

The check of progress fails one of 20,000 fresh seeds, 78013200. After a node's death, a new owner whose disk takes half a second for each use needs 7 s to take its first commit of a part.
By reading, it loads its locks, its follow-ups, their receipts and the record one after another, and the bound counts only commits. No fix was tried.
