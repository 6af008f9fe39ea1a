# The promises of 1.2.0, under faults

An independent test, of the final server (96a82292; built from 0903f300 and 16a7f7c4, which differ from it only in tests and documents).
Its recorder is not part of the project. It starts real nodes, records all that clients send and get back by HTTP, gRPC, the stream and Go's library, and replays that on a model written from the documents.
On top of [the patch for batches](recorder-batches.patch), [another](recorder-readers.patch) adds stale reads, lists, changes and Go's outbox.

**In 14 runs, with 379 faults of 33 kinds and 1,242,461 applied writes, no write was lost, doubled or out of order. Three lesser promises were broken, and are open.**

## The promises

| Promise | Checked on | Result |
|---|---|---|
| An acknowledged write survives outages, and harm to a minority of disks. A replaced owner applies nothing. | Each write's total names the one before. All is read back, also with each of three nodes down. | Kept |
| An id applies at most once, and has one answer, also after a failover or a move. | 1,148,148 repeated answers | Kept |
| `NOT_APPLIED` is final, a write is all or nothing, and a reused id is refused. | 344,276 refused ids; 7,140 reuses | Kept |
| A retry past the window is `EXPIRED`, and none inside it. Look-ups still work. | 122,344, with a window of 15 s | Kept |
| A client's writes to a shard apply in order. In a batch too, where a bad one spoils no other. | All; 768,352 entries of batches | Kept |
| A strong read or a list has every acknowledged write. | 1,488,100 reads; 99,698 were keys of lists | Kept |
| A `max_stale` read is within its bound, and shows no half write. | 468,184, with 20 ms to 6 s; 17,801 were stale | Kept |
| A write waits at most 10 s, outages aside. | The steady clients | Kept: 2.8 s |
| A follow-up applies once, in order, if its write does. A feed's consumer has each event once. | 372,251; 92,391 events | Kept |
| Changes are exactly the applied writes and follow-ups, once and in each key's order, from any start. | 4,697,024 changes and 53,426 records, in eight consumers a run | Kept |
| With `until`, a consumer reaches a sure end. | 294 | Kept |
| A consumer has all that was acknowledged before `through`. | All raw pages, allowing 50 ms | [**Broken**](../bugs/through-passes-a-change.md) (A), 119 times |
| No record expires early, and only an outage puts a deadline off. | 151,373 records' lives | Kept, [**but for**](../bugs/expired-record-in-a-start.md) 7 records of changes (B) |
| An outbox applies each put once, in order, and gives its true result. | 115,653 puts, with reopenings and absences past the window | Kept |
| An answer has cluster time, or none. | All, allowing 0.6 s | [**Broken**](../bugs/cut-off-node-tells-an-old-time.md) (C), in 59 refusals |

Not checked: the fleet's rate, retry storms and the bound on dedup state; the waits of 0.5 and 2 s; wrong clocks; TLS and tokens; backups, restores, recoveries, forks and upgrades; a machine that is gone for good;
real reboots, and lost pages outside the log; `erase-within`; the other three libraries; killed or restored outboxes; follow-ups that can't apply; changes that are trimmed, or sent to PostgreSQL or Kafka.

## The runs

Each was `run -seed SEED -nodes NODES -for 90s -faults …`, once, with up to three on nine cores of a busy machine. A slash starts a second series.
Deadlines went by the strict rule, without [its patch](recorder-deadlines.patch).

| Seed | Nodes | Faults | Applied | Longest wait, s | Broke |
|--:|--:|---|--:|--:|---|
| 101 | 3 | `kill,term,pause,power,cut,mute,deaf,pair,stall` | 67,550 | 1.1 |  |
| 102 | 5 | `kill,term,pause,power,cut,mute,deaf,flap/move,drain` | 82,533 | 1.3 | A |
| 103 | 3 | `killall,termall,pauseall,killmost,outages,blackout,lastwrites` | 74,555 | 1.0 |  |
| 104 | 3 | `wipe,olddisk,rollback,rollback:1,lastholder` | 77,173 | 0.2 |  |
| 105 | 7 | `wipe,olddisk,rollback,kill,pause,mesh,blackout/move,drain` | 90,520 | 0.6 |  |
| 106 | 5 | `kill,pause,power,cut,killmost,rollback,blackout -replicas 5` | 78,564 | 2.8 |  |
| 107 | 3 | `overload,lossy,lossyall,mtu,slow,far,farall,sync,syncall -in-turn -waits=false` | 131,450 | 2.4 | C |
| 108 | 5 | `wipe,olddisk/kill,pause,power/move -waits=false` | 63,110 | 0.8 |  |
| 109 | 3 | `pause:20,kill,pause:20,cut,killall -in-turn -keep 25s` | 76,237 | 1.1 |  |
| 110 | 5 | `kill,pause,cut/move -gap 500ms` | 79,584 | 1.1 |  |
| 111 | 3 | `kill,pause,power -rate 3000 -for 30s` | 89,890 | 0.9 |  |
| 112 | 11 | `kill,pause,cut,power,killall/move -shards 32` | 84,238 | 1.2 | A |
| 113 | 5 | `deaf,mute,pair,stall,flap` | 87,964 | 1.0 | A |
| 114 | 5 | `kill,term,pause,power,cut,mute,deaf,pair,stall,lastwrites,killmost,killall,blackout,wipe,olddisk,rollback/move -for 3m` | 159,093 | 1.4 | A, B |

In 109, outcomes were forgotten before 103 ids could be settled, so their 76 keys went unchecked.

Rehearsals found A, B and [a list's early deadline](../bugs/list-shows-an-early-deadline.md), which is fixed. One with slow links put deadlines off by 1.5 s, as the manual allows.
Three failed by mistakes in the recorder's new outbox: it took a search of another shard for a look-up, a put for a request, and a write's first id for the one that applied. Nobody else has checked those mendings.

`run doctor` falsifies a clean record in 47 ways, 21 of them for the new checks, such as a read that is 1 µs too stale. The checker names each.

## The changed tests

- The probe of `consumer-trails-an-empty-log`: stricter, as it shows the bug where the old one passes. It would have passed with every request refused, so it now also wants the consumer to catch up.
  Its 1,322 pages are one shard that is stuck for 1.3 s. **No test guards that bug's fix:** `TestConsumersCatchUpWithEmptyLogs` passes without `tellDropped`.
- The planted bug `wiped-node-votes`: as strict on the bug, which 59 seeds of 1,500 catch. It now shows only that the node is found out, and no harm. Dozens of others show that `SameEntries` can fail.
- `TestALookUpOfAForgottenIDTellsOfLaterRecordsAlone`: as strict, on the opposite rule.
- The story `second-id-of-1.0.0` went with its rule, and the bug is open again. No story has lost a line since 11942f21.
- `lostclaim_test.go`: the same test. CI runs it, but not under the race detector.
