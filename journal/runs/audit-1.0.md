# The independent audit of 1.0

The auditor wrote none of Waybill. The promises come from Parcelwise's requirements, the README, `docs/` and `api/`, and not from this journal.
This plan was committed before the first run, and nothing is added to it afterwards. The same pass is repeated on the final code.

## The promises

| | Promise | Source |
|--:|---|---|
| 1 | An acknowledged write was synced on a majority, and survives the loss of any minority, or of all power. | requirements |
| 2 | An id applies at most once, by whichever protocols and nodes its copies come. | requirements, protocols |
| 3 | Every retry, cancel and look-up gets the original result. `NOT_APPLIED` is final, and has a true cause. | requirements, retries |
| 4 | An id lasts for the window, is `EXPIRED` from 1.2 windows on, and can still be looked up. | retries |
| 5 | An id that is reused with other content is `INVALID`, and does nothing. | retries |
| 6 | A client's writes to a shard apply in issue order. | requirements |
| 7 | Reads are strong, a write's operations apply all or not at all, and each result is the right one. | requirements, retries |
| 8 | Each follow-up of an applied write applies once, in order, and no other does. One that cannot apply is listed. | follow-ups |
| 9 | A feed's consumer gets each event once and in order, and is never moved in silence. | feeds |
| 10 | A record lives until its deadline, is gone after it, and no retry brings it back. | retention |
| 11 | The outbox applies each write once and in order, through kills and damage to one of its files. | outbox |
| 12 | A backup is one moment of the whole cluster, with its ids and follow-ups. Damage to it is found. An export is complete. | backup |
| 13 | A forced recovery keeps what the survivor has, and says `LOST` of the rest. | backup |
| 14 | An upgrade can be rolled, rolled back and finalized under load. After that the old program refuses. | operations |
| 15 | A node with an empty, old or damaged disk repairs itself. No fault or load crashes a node or stalls the cluster for good. | operations, load |
| 16 | Answers have the documented form, and the limits are exact. | retries |
| 17 | A token does only what its role and name allow, and a hostile one does not stop others. | secure cluster |
| 18 | An operator's mistake is refused, and loses nothing. | operations, backup |
| 19 | With room, a write waits at most 0.5 s after a crash, 2 s after a silent fault and 10 s after an outage. | load, requirements |

## The recorder and the checker

They are the auditor's own, and use only the program, its three protocols, and the packages `api`, `client` and `client/outbox`.
Each write appends a unique event to its record, or adds 1 to a bare counter. So the final read gives each key's true order.
The checker replays that order in a model, and compares every result, refusal and read with it, and with the times at which they were sent and answered.
In each pass, every check must also fail on a doctored copy of a real record.

## The load

Each part has all of these clients, at the same time. Keys are 8 hot records, 2,000 warm ones, a stream of new ones, 16 bare counters, 50 drivers and 4 feeds. The window is 30 s.

- 24 clients of the Go library, open loop, half of them direct. A third have bad links, which lose 5% each way, deliver 1% again up to 45 s late, break, and cut or flip bytes.
- 8 raw clients. They send chains of up to 32 writes to one shard in any order, each attempt by HTTP, gRPC or the stream to any node, some to all nodes at once, and some racing a cancel.
- A client that comes back to settled ids at all ages up to 2.5 windows, with retries, cancels, look-ups and other content.
- Readers of records and histories by all three protocols, 4 consumers of feeds, 4 writers of records with a time to live, and an outbox in a process that is killed every few seconds.

Writes use `add` with and without bounds, `append`, `move`, `set`, `trim` and `delete`. A third have one or two follow-ups.

## The parts

Right answers are judged on one crowded virtual machine with 32 cores, of which the audit has about 10. Each node has its own network namespace.
Each part shuffles its list of faults by its seed, and waits after each fault until the cluster is healthy. If that takes over 180 s, it counts as a stall.
A part starts no new fault after 13 minutes.

| Part | Seed | Cluster | Writes a second | Faults |
|---|--:|---|--:|---|
| three | 101 | 3 nodes, 64 shards, each on its own ext4 image | 1,000 | Twice each: kill, loss of power, loss of all power, pause, cut, empty disk, old disk, flipped bits. Once each: stop, kills during a start, a pause of 20 s, the same with a cut, a one-way cut, a cut pair, a moving cut, a frozen disk, a full disk, files cut short, a file deleted, an empty and an old disk while the only other holder is down, an outage of 40 s. A backup follows, is killed twice, and is restored at its end and at a time in the middle. |
| six | 102 | 6 nodes, 3 zones, 256 shards, TLS | 1,000 | Three times: moves with a kill or a cut. Twice: kill. Once each: moves, join, drain with a kill, a destroyed node, a zone killed, a zone cut, a zone's disks emptied, a pause of 20 s, a kill with the catalog suspended, a rebuilt catalog, a rolling restart, a kill of all. One backup is taken in the middle, and restored. |
| five | 103 | 5 nodes, 5 replicas, 16 shards, ext4 images | 500 | Twice each, on two nodes at once: kill, loss of power, cut, empty disk. Once each: an old disk beside an empty one, flipped bits on two, a cut pair, a moving cut, a pause of 20 s, a loss of all power, a link of 2 Mbit/s. |
| heavy | 104 | 3 nodes, 8 shards, `--memory 512MiB`, `--retained-log 16MiB` | 500, of which 3% have 16 to 256 KiB | Twice each, and each during a flood of 60,000 writes with 16,000 in flight: kill, pause, cut, empty disk, nothing. Once: 64 readers that never read, and 300 connections that dribble. |
| upgrade | 105 | 3 nodes, 32 shards, founded by the last commit of format 2 | 500 | Upgrade each node, go back with one, kill, upgrade again, finalize with a node down and then with all up, start the old program, kill, empty disk. |
| attack | 106 | 3 nodes, 16 shards, TLS | 200 | Each limit at its edge by each protocol; malformed JSON; 20,000 mutated frames; a gzip bomb; nodes' own messages from a client; forged, expired, revoked and misused tokens; noise and strangers on the nodes' ports; lost places in feeds; refused follow-ups; and mistakes: a second `init`, a directory used twice, swapped or from another cluster, other founding flags, bad moves and drains, a needless recovery, a restore into a used or unlike cluster, and damaged backups. Last, a forced recovery from one stale survivor. |
| drills | 107, 108 | `waybill drill --follow-ups`, with all its faults, for 5 minutes; the second with `--secure --nodes 6` | 1,000 | Its own. They add failed syncs, and disks with a volatile cache. |
| reviews | | The 13 reproductions that the outside reviews left | | Their own. They add wrong clocks. |

## The waits

Waits are judged on an idle machine of the same size, in six runs of about 90 s. The first four have the load above at 10,000 writes a second, from 300 library clients, on 2,000 shards.
A wait runs from when the write was due, and counts on clean links only.

| Run | Seed | Faults | Limit |
|--:|--:|---|--:|
| 1 | 111 | 3 nodes: 4 kills, 2 stops | 0.5 s |
| 2 | 112 | 3 nodes on ext4 images: loss of power, pause, cut, one-way cut, cut pair, frozen disk | 2 s |
| 3 | 113 | 3 nodes, TLS: two kills of all, and an outage of 15 s | 10 s from the start of the nodes |
| 4 | 114 | 6 nodes: a zone killed; a zone cut; moves | 0.5 s; 2 s; 10 s |
| 5 | 115 | `waybill drill --scenario storm --rate 20000 --shards 2000 --clients 6000` | its own |
| 6 | 116 | `waybill drill --scenario zombie --rate 20000 --shards 2000 --clients 6000` | its own |

Not audited: S3, Kubernetes and the packages, the libraries for Java, TypeScript and Python, the console, and the figures of speed.

## The passes

All above this heading is the plan. [The last pass](#the-last-pass) is below in detail, and [the audit's page](audit-1.1.md) is now of later code. A pass takes about 14 minutes.
The counts leave out the two drills, which passed each time, with about 670,000 writes.

| Pass | Commit | Writes | Faults | Result |
|--:|---|--:|--:|---|
| 1 | `6f09626` | 1,389,109 | 81 | Findings 1 and 2. Two of the reviews' reproductions failed, as told below. The part `six` was run twice, as the auditor's mistake ended it the first time. |
| 2 | `9b8372f` | 1,297,864 | 81 | Clean. Finding 3 had come from the waits, and was mended here. |
| 3 | `c312e23` | 1,401,507 | 81 | Finding 4, three times. It left the record that is doctored without an outbox, so only 25 of the 29 checks were tried on it. |
| 4 | `4d83913` | 1,356,260 | 81 | Clean. |
| 5 | `f3518ab` | 1,290,395 | 81 | Clean. It was built before that commit was rebased, from the same code. In one drill, Porcupine ran out of time on 3 keys, which have only the ledger's check. |

Pass 5 was needed because the simulator, and not the audit, found [a bug that could lose a write](../bugs.md#a-lone-voter-committed-what-its-disk-did-not-hold).
It needs a loss of power at one moment of a restore or a recovery. The plan cuts no power during either, so passes 2 to 4 ran with that bug and could not have seen it.

The longest waits on the idle machine, in seconds:

| Run | Limit | At `5fccea7` | At `4d83913` |
|---|--:|---|---|
| 1: kills and stops | 0.5 | **hung** | 0.05 to 0.07 |
| 2: pause, cut, frozen disk, power, one-way cut, cut pair | 2 | **hung** | 1.07, 0.75, 0.05, 0.82, 1.07, 0.86 |
| 3: outages | 10 | 1.26, 0.89, 1.62 | 1.18, 1.00, 1.74 |
| 4: zone killed, zone cut, moves | 0.5, 2, 10 | 0.18, 1.31, 0.02 | 0.06, 0.78, 0.02 |
| 5: storm | its own | passed, 0.15 | passed, 0.15 |
| 6: zombie | its own | passed | passed |

The two runs that hung left no output. Run 1 then hung on the crowded machine too, from finding 3, and none has since that was mended.
The waits were not measured again on `f3518ab`, whose program differs only for shards with a single voter.

## The last pass

**The last pass was of commit `f3518ab`, version 1.0.0. It found no lost data, wrong answer, crash or lasting stall.** It had 1.29 million writes by HTTP, gRPC, the stream and the Go library, and 81 faults:
kills, pauses, cuts, losses of power, empty, old and damaged disks, moves, lost zones, floods and slow readers. Two [drills](../../internal/verify/drill/README.md) added 670,000 writes and 73 faults.
Unless a row says otherwise, its cases come from the 1.29 million writes and span those 81 faults.

"Held" means only that those runs showed no failure. The last column names a bug that a later test found in 1.0.0.

| Promise | How it was checked | How many writes and faults | Verdict | Broken later by |
|---|---|---|---|---|
| An acknowledged write survives the loss of any minority, or of all power | Each was read back at the end. Power was cut by dropping all that a file system had not synced. | 1.13 million writes; 7 losses of power, 3 of them on all nodes | held | [rolled-back-volume](../bugs/rolled-back-volume.md), [same-size-patch-is-lost](../bugs/same-size-patch-is-lost.md) |
| An id applies at most once | Each write leaves a unique event, or adds 1 to a counter. Copies came by other protocols, to all nodes at once, and up to 45 s late. | 1.29 million ids | held | [copy-restored-in-place](../bugs/copy-restored-in-place.md) |
| Every retry, cancel and look-up gets the original result | Each final answer was compared with the id's first. | 100,000 repeated answers | held | [follow-up-id-looks-unapplied](../bugs/follow-up-id-looks-unapplied.md) |
| `NOT_APPLIED` is final and true | No such write is stored. A failed condition must have failed in a state that the record had at the time. | 158,000 refusals | held | [recovery-applies-a-refused-write](../bugs/recovery-applies-a-refused-write.md) |
| An id lasts for the window, is then `EXPIRED`, and can be looked up | Ids were sent again at all ages up to 2.5 windows of 30 s, with a second's allowance at each edge. | 150,000 answers inside it, 8,800 past it | held | [one-slewing-clock](../bugs/one-slewing-clock.md) |
| An id with other content is `INVALID` | Operations or follow-ups were changed. | 12,000 | held | [id-reused-on-another-shard](../bugs/id-reused-on-another-shard.md) |
| A client's writes to a shard apply in issue order | Positions in histories, and across keys the order of follow-ups. | 807,000 pairs on a key, 436,000 on a shard | held | [one-context-reorders](../bugs/one-context-reorders.md) |
| Reads are strong, and writes are atomic | Each key's order was replayed in a model, and compared with every result and read, and with their times. | 175,000 reads, 1.13 million results | held | [moved-shard-comes-back](../bugs/moved-shard-comes-back.md) |
| A follow-up applies once if its write does, in order | Its event was looked for in the target. | 657,000 follow-ups | held | [one-token-stops-follow-ups](../bugs/one-token-stops-follow-ups.md) |
| A feed gives each event once, and never moves a reader in silence | What consumers got was compared with what is stored. Histories were trimmed, deleted, expired and restored under a cursor. | 24 consumers; 10 lost places | held | [first-cursor-skips](../bugs/first-cursor-skips.md) |
| A record lives until its deadline, and no longer | Reads across the deadline, then a retry and a new write. | 690 records | held | [one-clock-leaps](../bugs/one-clock-leaps.md) |
| The outbox applies each write once, in order | Its process was killed every few seconds, and one of its files often damaged. | 6 outboxes, 19,500 checks of events and results | held | [two-names-one-outbox](../bugs/two-names-one-outbox.md) |
| A backup is one moment, with its ids and follow-ups | Backups that were taken under faults were restored, read whole, and compared with the record. Each object of one was damaged in turn. | 4 restores, 14,000 look-ups, 19 damaged objects | held | [sound-backup-mixes-two-histories](../bugs/sound-backup-mixes-two-histories.md) |
| An export is complete | It was compared with the final reads. | 31,000 records | held | [export-misnames-the-deadline](../bugs/export-misnames-the-deadline.md) |
| A forced recovery keeps what survives, and says `LOST` of the rest | Two disks of three were lost, and the third was behind. | 40 writes kept and 40 lost, beside 3,000 older records | held | [recovery-on-one-slow-clock](../bugs/recovery-on-one-slow-clock.md) |
| An upgrade rolls, rolls back and is finalized under load | From the last program of format 2. | 25,000 writes, 8 restarts and faults | held | [older-owner-drops-a-field](../bugs/older-owner-drops-a-field.md) |
| An empty, old or damaged disk is repaired unasked, and no node crashes | The cluster had to be healthy again within 180 s. Stores were small. | 18 faults of disks; the slowest took 12 s | held | [unreadable-block-never-mended](../bugs/unreadable-block-never-mended.md) |
| Limits are exact, and malformed requests do nothing | Each limit at its edge by each protocol, bad JSON, a gzip bomb and mutated frames. | 336 probes, 20,000 frames | held | [two-kinds-in-one-op](../bugs/two-kinds-in-one-op.md) |
| A token does only what it may | Forged, expired, revoked and misused tokens, and strangers on the nodes' ports. | 229 probes | held | [token-dated-ahead](../bugs/token-dated-ahead.md) |
| A hostile client does not stop others | Floods, readers that never read, and requests that dribble in. | 364 such connections at once | **limited**: [two hostile tokens, or any client of a cluster without tokens](../../docs/operators/access.md#limits-on-one-client), can hold up others. Writes waited 4 to 16 s. | [backdated-ids-starve](../bugs/backdated-ids-starve.md) |
| An operator's mistake loses nothing | Wrong directories, flags, moves, drains and restores. The 13 bugs of earlier outside reviews were tried again. | 13 refusals, 13 reproductions | held | [rehearsed-copy](../bugs/rehearsed-copy.md) |
| With room, a write waits at most 0.5 s after a crash or a stop | On an idle machine, at 10,000 writes a second; a storm of 5,000 clients at 20,000. | 8 faults; longest 0.07 s, and 0.15 s in the storm | held | [sweep-misses-limits](../bugs/sweep-misses-limits.md) |
| It waits at most 2 s after a silent fault | The same, with a pause, cuts, a frozen disk, a loss of power and a zone cut off. | 7 faults; longest 1.07 s | held | [stalled-reads-keep-owner](../bugs/stalled-reads-keep-owner.md) |
| It waits at most 10 s after an outage | The same, with TLS and 300 clients. | 3 outages; longest 1.74 s | held | [outage-recovery-too-slow](../bugs/outage-recovery-too-slow.md) |

### What it did not show

- **Waits at scale.** These were measured at a light load on one machine, at `4d83913`. The one later change to the program concerns shards with a single voter. [The fleet](fleet-summary.md) has longer waits, and its misses.
- **A link that is slow but not cut.** With one node of five behind a link of 2 Mbit/s for 12 s, some writes waited 9 to 10.5 s in every pass. That was on a crowded machine, so it is not judged, but take it as a weakness.
- **Rare interleavings.** Shortly before the release, [the simulator](../../internal/verify/sim/README.md) found [a bug that could lose a write during a restore](../bugs.md#a-lone-voter-committed-what-its-disk-did-not-hold). Three passes of this audit had not. It is mended in `f3518ab`.
- S3, Kubernetes, the packages, the console, and the libraries for Java, TypeScript and Python were not audited.

## The findings

| | What happened | Kind | Mended in |
|--:|---|---|---|
| 1 | A node that was given another node's directory opened its files, failed, and started itself again each second, for ever. Nothing was lost. | a mistake that was not refused | `1da99e8` |
| 2 | One read-only token held up every write for 10 s, in four tries of four. It asked for large pages on 16 streams a node, and never read them. Without tokens, that or 150 dribbling requests cost 16 to 23 s. | a stall at will | `0f2c8c8`, for one token |
| 3 | One flipped bit in a response's length made the Go library wait for a frame that never ended. Each pong counted as a sign of life. 140 writes were still open after 180 s, on a healthy cluster. | [a lasting stall](../client-bugs.md#one-damaged-length-stalled-every-call) | `9b8372f`, `e67ac26` |
| 4 | A scanner was killed between the two writes of a `Put`, and one bit then flipped in the first file. The outbox refused to open, although the copy was whole. | [a lasting stall](../client-bugs.md#a-crash-and-one-flipped-bit-shut-an-outbox), and an untrue page | `4d83913` |

## Limits that the pages state, and what was left

- **Two hostile tokens, or one client without tokens, can still hold up others.** The part `heavy` has no tokens, and its writes waited 16.0, 3.8, 11.7, 8.4 and 4.8 s behind slow readers in the five passes.
  The page on security says so, and is honest. The figure for one token after the fix, 1.1 to 2.7 s, is its author's.
- **A disk that silently undoes synced writes can lose them.** The README says so, and that is honest: no store can tell. The audit's old disks were copies, which a node can tell.
- **A slow link** to one node of five cost 9.0, 10.5, 9.2, 9.9 and 9.8 s, of the 12 s that it lasted. The plan judges no wait on the crowded machine, and has no such fault on the idle one.
  But the figure is too steady to be noise. The page on load asks for round trips of 0.1 s, and does not say that one slow link may cost more than a cut. The cause was not looked for.
- A node that is given the directory of its namesake in another cluster waits, and does not exit. Both clusters kept their data.

## The auditor's own mistakes

Somebody else checked each of the first three corrections, and found it as strict.

- The fault that rebuilds the catalog asked that of a working one, which rightly refuses. Two members now lose their files first.
- The export was read with its progress messages in one pipe, which spoilt two lines in a trial of the waits. It is now read alone, and every line must parse.
- The reviews' `last-copy` reported deleted data once. It searches the files for a 32-byte event, which a sector's checksum sometimes splits. In 150 undamaged clusters some node lacked
  the whole text 14 times, and every node had one end of it. It now searches for either half.
- The reviews' `empty-ops-flood` judges a rate, and failed once on the crowded machine: 284 writes a second where it wants 308. It passed there in the other four passes, and twice on the idle machine.
- The programs were tried out before the first pass, and one or two parts were run alone to find causes. Those runs showed nothing but what is told here.
