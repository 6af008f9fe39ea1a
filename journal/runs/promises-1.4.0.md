# The promises of 1.4.0, checked against a record

Twice, a tester who wrote none of the code ran real nodes under load and faults, recorded every request and answer, and checked the record against the promises below.
This page gives the last check, on the release's code, and then [the first](#the-first-check).

**On commit beada64b, 24 of 25 stories were clean, and none had a wrong answer.** No write was doubled, and none was lost or torn outside a loss that an operator had accepted.
**One story missed the limit on waits:** [beside a starved node](#the-red-run), 141 of 143,087 writes waited over 10 s, and the longest 11.7 s.
The stories had 4,134,560 requests and 501 faults, among them 12 forced recoveries and 9 restores. Each story ran once on that commit.

## The two checkers

*The recorder* is that of the first check. It replays every answer on a model, and so cannot allow for an accepted loss.
[A second patch](recorder-disasters.patch) adds *the ledger*, which can. Each write appends a tag of its own to each of its records, so an export shows which writes a cluster or a backup holds, how often and in which order.
The ledger's load has 24 Go clients and seven devices with outboxes, in all four languages. The devices are killed, taken offline and put back from backups. Those in Go also get wrong clocks.
Just before each disaster, every device is backed up with a backlog and then sends it. That backup is opened again at the end.

The patch's script `stories` runs the whole set, which took 7.5 minutes on 32 cores.

## The promises

| Promise | Where it is made | Evidence | Verdict |
|---|---|---|---|
| An acknowledged write survives any harm to a minority of disks. | [Guarantees](../../docs/guarantees.md) | 1,001,852 applied writes in the recorder's stories | Held |
| An id applies once, and every retry gets the original answer, also after a failover, a move or a pause of 20 s. | Guarantees | 606,442 repeated answers | Held |
| A late retry gets `EXPIRED`, `NOT_APPLIED` is final, and a reused id is refused. | [Retries](../../docs/clients/retries.md) | 43,204 late requests, 288,611 refused ids and 3,251 reuses | Held |
| A client's writes apply in order, and strong reads see every acknowledged write. | Guarantees | 2,076,187 calls fit a serial order | Held |
| Stale reads, lists and histories show states that the record had. | [Reading](../../docs/clients/reading.md) | 100,209 stale reads, 5,818 pages of lists and 411,560 of histories. The ledger also reads newest first. | Held |
| A write and its parts apply together, and a failed condition is told truly. | [Writes to several records](../../docs/clients/atomic-writes.md) | 23,925 applied and 20,630 failed, in the recorder's stories | Held |
| Each follow-up applies once, in order. | [Follow-ups](../../docs/clients/follow-ups.md) | 301,242 follow-ups | Held |
| A consumer gets each change once, can start at a time, and is told of a disaster. | [Changes](../../docs/clients/changes.md) | 3.8 million changes. Eleven of the ledger's stories also have a consumer. | Held |
| A record expires no earlier than its deadline, and late only after a fault. | [Retention](../../docs/clients/retention.md) | 87,401 expiries that consumers saw | Held in the set, but see [other runs](#other-runs-of-the-last-check) |
| A write waits at most 10 s, given spare capacity. | Guarantees | Ten stories judge that. In nine the longest wait was 4.7 s. | **Missed in one** |
| The cluster serves through an upgrade, and a node can go back. | [Upgrade](../../docs/operators/upgrade.md) | Three stories | Held |
| A cut has each earlier write, whole and in its client's order, and no later one. | [Backups](../../docs/operators/backup.md#what-a-cut-holds) | Each single backup, each restored cut and other moments were exported | Held |
| A restored cluster holds exactly its cut, and a write that it lacks never applies under its id. | [Restore](../../docs/repair/restore.md#what-clients-see) | 9 restores, with the command and a node killed at random | Held |
| A recovery loses only writes from the time that it names, and lists what it has torn. | [A lost majority](../../docs/repair/majority.md) | 113 recovered shards, and 348 torn parts or follow-ups, all listed | Held |
| An outbox applies each write once and in order, and gives each a result. | [The outbox](../../docs/clients/outbox.md) | 288,863 results, 1,677 kills and 716 files put back | Held |
| An import creates each record once and whole, however often it is run. | [Import](../../docs/operators/import.md#what-an-import-promises) | 41 runs. Six imports were killed halfway. Four stories begin one just before each disaster. | Held |
| Wrong clocks double no write, and erase no record or outcome early. | [Clocks](../../docs/operators/settings.md#clocks) | 22 steps of clocks, and 5 starts of all nodes on wrong ones | Held |
| A token reaches only its own keys, and a revoked one stays revoked. | [Access](../../docs/operators/access.md) | One story, with a restore and a recovery. It had 48 writes under a revoked token. | Held |

## The stories

Each story had three or four cores for all its nodes and clients. Ten ran at once, beside other work, and the machine's load average passed 100. The window was 15 s.
The stories with wrong clocks ran a position-independent build, into which a stand-in for the clock can be loaded. The others ran a build made as a release is.

These use the ledger. A state is an export, or another reading of many records, that was checked against the writes.

| Story | What happens | Seed | Requests | Faults | Recoveries | Restores | States | Verdict |
|---|---|--:|--:|--:|--:|--:|--:|---|
| `disasters` | Fast clocks, then a restore, a recovery, a restore and a recovery | 2001 | 118,843 | 5 | 2 | 2 | 9 | Clean |
| `large` | 400,000 records of 700 bytes, on nodes of 256 MiB whose files are dropped from the page cache | 2002 | 48,635 | 25 | 0 | 0 | 4 | Clean |
| `restore` | Backups and restores, with imports under way | 2003 | 40,929 | 13 | 0 | 2 | 13 | Clean |
| `tokens` | TLS, narrow tokens that last 10 s, revocations and encrypted backups | 2004 | 43,104 | 17 | 1 | 1 | 8 | Clean |
| `recover-3` | Three nodes, of which two lose their disks | 2005 | 42,279 | 5 | 2 | 0 | 5 | Clean |
| `recover-5` | Five nodes, with moves and a wrong clock | 2006 | 38,126 | 11 | 3 | 0 | 4 | Clean |
| `both` | A recovery, and then a restore to an earlier time | 2007 | 51,732 | 8 | 1 | 1 | 7 | Clean |
| `fast-time` | Cluster time is 100 s fast, and stays so through both disasters | 2008 | 60,047 | 3 | 1 | 1 | 7 | Clean |
| `set-back` | Cluster time is 10 minutes fast, and a restore sets it back | 2009 | 48,622 | 3 | 1 | 1 | 7 | Clean |
| `clocks` | Clocks step by up to 400 days, and all nodes start an hour off, each way | 2010 | 53,083 | 20 | 0 | 0 | 7 | Clean |
| `migrate` | A cut that was made under load is imported into 7 shards | 2011 | 50,751 | 34 | 0 | 0 | 15 | Clean |
| `old-backup` | A backup runs through the upgrade, and a moment before the finalizing is restored | 2012 | 76,317 | 13 | 1 | 1 | 10 | Clean |

These use the recorder. The longest wait counts from the end of any outage.

| Story | What happens | Seed | Requests | Applied | With parts | Faults | Longest wait | Verdict |
|---|---|--:|--:|--:|--:|--:|--:|---|
| `mixed` | Crashes, cuts, power cuts and lost disks | 2013 | 282,125 | 72,414 | 2,961 | 33 | 4.69 s | Clean |
| `upgrade` | From 1.3.0, back, forward again and finalized | 2014 | 319,778 | 93,567 | 709 | 44 | 0.86 s | Clean |
| `upgrade-hurt` | The same under other faults (waits not judged) | 2015 | 272,008 | 81,335 | 783 | 47 | 0.81 s | Clean |
| `zones` | Nine nodes reboot beside a dark node or zone | 2016 | 190,394 | 58,432 | 1,754 | 9 | 1.98 s | Clean |
| `spared` | A disk is put back beside a dark node | 2017 | 207,005 | 60,145 | 1,816 | 10 | 2.28 s | Clean |
| `outages` | Most or all nodes fail | 2018 | 331,791 | 52,006 | 1,421 | 30 | 3.27 s | Clean |
| `members` | Nodes join and leave, and replicas go from 3 to 5 | 2019 | 212,912 | 60,175 | 2,113 | 27 | 2.28 s | Clean |
| `starved` | Crashes and a starved node, at 1,500 writes a second on nodes of 256 MiB | 2020 | 399,696 | 143,052 | 2,715 | 25 | 11.66 s | **Red** |
| `one-clock` | A minority of clocks is wrong | 2021 | 249,209 | 58,806 | 2,041 | 45 | 3.57 s | Clean |
| `trusted` | Three nodes with `trust-disks` | 2022 | 286,513 | 72,368 | 3,454 | 15 | 0.84 s | Clean |
| `zombie` | Owners pause for 20 s | 2023 | 149,959 | 43,014 | 1,256 | 18 | 2.27 s | Clean |
| `storm` | Overloads beside crashes (waits not judged) | 2024 | 352,867 | 151,562 | 875 | 11 | 1.04 s | Clean |
| `links` | Bad links and slow syncs (waits not judged) | 2025 | 207,835 | 54,976 | 2,027 | 30 | 5.01 s | Clean |

### The red run

In `starved`, one of four nodes shared a processor with 24 busy loops for 10 s, while shards were being moved. The node went from owning seven shards to one.
The 141 slow writes came from 11 of the 24 steady clients. They were sent in the first 4.5 s of that fault, and the last was answered 3 s after its end.

The promise needs spare capacity, and the busy loops took one of the story's three cores on a crowded machine. We did not measure whether enough was left, and did not trace the cause, so the run counts as a miss. It was not run again.
The same story took 9.7 s in the first check, and 1.8 s on 772891a8.

To see whether 1.3.0 does better, both versions then ran only that fault and moves, without parts, for 60 s each. The five pairs ran side by side. They show no clear difference, and none reached 10 s.

| Seed | 3001 | 3002 | 3003 | 3004 | 3005 |
|---|--:|--:|--:|--:|--:|
| Longest wait, 1.4.0 | 3.5 s | 1.5 s | 2.6 s | 3.3 s | 3.9 s |
| Longest wait, 1.3.0 | 2.9 s | 2.6 s | 2.1 s | 1.7 s | 6.1 s |
| Deadlines put off, 1.4.0 | **2.3 s** | **0.6 s** | | **1.1 s** | |
| Deadlines put off, 1.3.0 | **1.0 s** | | | | **1.4 s** |

The recorder calls the five runs with late deadlines red, as it does not count a starved node as a cause. The manual says that an overload can add seconds.

## Other runs of the last check

In the hour before the release's commit, 51 runs were made on commits from 772891a8 to 1986fd92. Of those, 41 were clean. These are the other ten.

| Commit | Story | Seed | What happened | What was done |
|---|---|--:|---|---|
| 05c8c8b8, d045c645 | `both` | 806, 1007 | **A bug.** After a recovery and a restore, an outbox ended writes as expired that had never had an id: 149 in one run, and 93 in the other. | [It is fixed](../bugs/lowered-floor-expires-a-backlog.md). Both seeds and two others were then clean. The story had met the bug in two runs of four. |
| 8eace91f | `links` | 524 | A shard put its deadlines off by 1.2 s, during moves and syncs of 0.7 s. | Not fixed. The manual now names slow disks as a cause. |
| 01f542b2 | `tokens` | 103 | Void. `export --from` refused to run because a token was set and no address was. | That is fixed. |
| a896a0c2 | `set-back` | 408 | Void, and stopped by hand. The restore had not ended after 90 s. By design it waits for as long as the backup's time was fast, which was 10 minutes. | The manual now says so. The story's backup now ends before the clocks go wrong. |
| 01f542b2 | `recover-3` | 104 | Writes that the recovery had listed as in doubt had other positions than their clients were told. | Correction 1 |
| 01f542b2, a896a0c2 | `tokens` | 203, 303 | An outbox was stopped while it was still emptying. [The Go client could not settle a write outside its token](../bugs/go-cannot-cancel-out-of-scope.md). | Corrections 2 and 3. The second is an open bug. |
| 8eace91f | `set-back` | 508 | An old backup of an outbox sent again a write that the restore had undone, and so out of order. | Correction 4 |
| 826e6989 | `both` | 706 | An old backup of an outbox ended an undone write as `SUPERSEDED`. A read lacked a part that the recovery had lost and listed. | Corrections 5 and 6. The manual now has the first case. |

The ledger was new, and these corrections each made it less strict:

1. A write that `shard recover` lists as in doubt may have other results than its client got.
2. An outbox fails after 30 s without a result. It used to have 60 s for a backlog of any size.
3. A write whose key is outside its token is cancelled over HTTP. If that gets `EXPIRED`, as it did twice, the id is not looked up. The exports must still lack the write.
4. An outbox that was put back may send a write again that a disaster has undone.
5. Such an outbox may also end that write as `SUPERSEDED`.
6. A read need not show a part that `refused list` shows as lost.

Another tester read all six against the manual, the code and the failed records, and accepted them. The fourth was then narrowed, as that tester asked.
The rule for expired writes was also made stricter, and that found the bug in the first row.

## The checkers can fail

- Clean ledgers were falsified in 30 ways, one at a time, and the checker named the expected promise for all 30.
- Two bugs were planted in a build. An export that omits a cut's queued follow-ups was caught (`restore`, seed 602). The other run with that bug had no cut with anything queued.
  An outbox that never searches for its lost claims was **missed** at first (`recover-3`, seed 604). So the devices are now backed up just before each disaster, and then the doubled writes were caught (`recover-5`, seed 705).
- A clean record of the recorder was falsified in 75 ways. The checker named the expected promise for 72, and another promise for two. **It missed a record that outlived its deadline,** as in the first check.

## What neither check covered

- Scale and age: more than nine nodes, 24 shards or a few thousand writes a second, the real window of 15 minutes, and stores more than a few minutes old. The large store had only about 280 MB of events.
- The waits of 0.5 s and 2 s, and all waits in the ledger's stories.
- S3, backup workers, damaged backups, PostgreSQL, Kafka, gateways, revoked certificates and erasure.
- Full or damaged disks, a loss of unsynced pages outside the log, forks, `do-without` and salvage.
- Java, Python and TypeScript apart from their outboxes, outboxes that outlast `keep-outcomes`, and ids without a lineage across a disaster.
- Libraries of 1.3.0, which only the first check ran.

## The first check

No write was lost, doubled or torn. One run found [a record that a copy for a consumer leaves out](../bugs/locked-record-misses-a-copy.md), which has since been fixed.

The tool is the recorder that [earlier checks](promises-1.2.0.md) used. [A patch](recorder-parts.patch) teaches it writes with parts, reboots beside dark machines, the upgrade and starved nodes.
The patch also stops the recorder from drawing one amount twice, which once caused [a false alarm](new-storage.md).

### How its record is checked

| Promise | Where it is made | How the record is checked |
|---|---|---|
| An acknowledged write survives any harm to a minority of disks. | [Guarantees](../../docs/guarantees.md) | Each write adds its own amount to a counter, so its total names the write before it. No chain may fork or break. All data is read again at the end, and with each of three nodes down. |
| An id applies once, every retry gets the original answer, and a late retry gets `EXPIRED`. | Guarantees | All answers to an id are compared, over HTTP, gRPC, the stream, batches and the Go library. |
| A client's writes to a shard apply in order. | Guarantees | Each record's chain and the serial order must fit the client's order. |
| A strong read shows every acknowledged write, and a stale read is no staler than it asked. | Guarantees | Each read, page and list must fit a state that the record had at the time. |
| A write and its parts apply together or not at all, and strong reads never show half of it. | [Writes to several records](../../docs/clients/atomic-writes.md) | Each part joins its record's chain. Those chains, what each read saw, and real time must form a graph with no cycle. |
| A library keeps its order in every shard that a write changes. | The same | That order adds edges to the graph. |
| `failedKey`, `failedOp` and `current` are true, and the same in every retry. | [Conditions](../../docs/clients/writing.md#conditions) | The record must have had a state in which that operation fails with that value. |
| Each follow-up applies once, in order. | [Follow-ups](../../docs/clients/follow-ups.md) | The feeds are compared with the applied writes. |
| A consumer gets each change once, in its key's order. | [Changes](../../docs/clients/changes.md) | Each consumer's changes are walked along the chains. |
| A record expires no earlier than its deadline, and late only after a fault. | [Retention](../../docs/clients/retention.md) | A record in each shard shows when deadlines are put off. |
| A write waits at most 10 s, even after a reboot beside a dark node or zone. | Guarantees | The wait counts from the end of an outage. The dark nodes stay away for 12 s after the rebooted node starts. |
| The cluster serves through an upgrade, and any node can go back until it is finalized. | [Upgrade](../../docs/operators/upgrade.md) | All of the above, while nodes change between aca921a3 and the new program. |

The graph leaves out the order between two lives of one record, and the refusals that fit several states. Those are checked for each record alone.
That check did not cover backups, forced recoveries, wrong clocks, tokens, outboxes, imports, `order=newest`, `trust-disks`, the other libraries, or stores more than a few minutes old.

### Its checker catches a spoiled record

A clean record was falsified in 75 ways, one at a time. The checker named the expected promise for 73, including all 12 that concern parts.
Half a write, two writes in opposite orders, and two writes that each miss the other were caught by the serial order alone.
A missing change of a follow-up was caught under another name. A record that outlived its deadline was missed. The unchanged checker did not name those two in this record either, but it cannot judge a record with parts.

### Its runs

All nodes and clients shared three cores of a busy machine. Most runs lasted 90 to 110 s. The flags are the recorder's.
The longest wait is that of a steady client, counted from the end of any outage. It was not judged in the runs with `-waits=false`, where two series of faults could leave no room.

| Commit | Seed | Nodes | Faults | Applied | With parts | Longest wait | Verdict |
|---|--:|--:|---|--:|--:|--:|---|
| cda230b2 | 1 | 5 | `kill,pause,cut,power,lastwrites,wipe,rebootall/move` | 72,582 | 0 | 1.3 s | Clean |
| cda230b2 | 2 | 5 | `move` | 24,151 | 1,686 | 1.6 s | Clean |
| cda230b2 | 3 | 5 | `upgrade/move` | 96,455 | 2,215 | 2.1 s | Clean |
| cda230b2 | 4 | 5 | `kill,pause,cut,mute,deaf,power,lastwrites,wipe,rollback,rebootall,blackout,stall/move` | 76,985 | 3,578 | 2.0 s | Clean |
| cda230b2 | 5 | 9 | `zone:2,beside:2` | 44,568 | 1,547 | 1.8 s | Clean |
| db93e852 | 6 | 5 | `starve` | 77,591 | 3,903 | 1.2 s | Clean |
| db93e852 | 7 | 5 | `rebootall,blackout,killall,outages,killmost,mesh,pauseall/move` | 53,368 | 1,610 | 3.6 s | Clean |
| db93e852 | 8 | 7 | `spared,spared,away` | 56,800 | 2,450 | 0.8 s | Clean |
| db93e852 | 9 | 6 | `kill,power,cut,leave/replicas,join,move` | 73,350 | 3,661 | 1.7 s | Clean |
| 24dd7b5d | 10 | 5 | `upgrade:3/kill,pause,power,cut/move -waits=false` | 81,539 | 0 | 1.1 s | **Red**, for a fault of the recorder |
| 09b9a75b | 10 | 5 | `upgrade:3/kill,pause,power,cut/move -waits=false` | 87,233 | 0 | 1.1 s | Clean |
| 09b9a75b | 11 | 4 | `kill,lastwrites,wipe,power,starve:10:24/move` | 141,338 | 2,407 | 9.7 s | **Red**: the open bug |
| 24dd7b5d | 12 | 7 | `upgrade:3/reboot,pause,power,mute,rollback/move -waits=false` | 74,561 | 1,164 | 1.8 s | Clean |
| 09b9a75b | 13 | 9 | `starve:10:24,zone:2,spared,rebootall,beside` | 46,355 | 1,717 | 2.4 s | Clean |
| 09b9a75b | 14 | 5 | `upgrade:2/kill,power,starve:6:24,lastwrites/move -waits=false` | 80,328 | 2,616 | 2.0 s | Clean |
| b7887163 | 15 | 5 | `kill,pause,cut,power,lastwrites,rollback,blackout,starve:8:24/move` | 42,166 | 2,861 | 3.0 s | Clean |
| b4b96254 | 16 | 5 | `beside,starve:6:24,kill,rebootall,power` | 35,781 | 1,356 | 2.5 s | Clean |

**Seed 10.** These two runs used the Go library and the schema of 1.3.0. Once the upgrade was finalized, the recorder's own HTTP client refused 1,173 answers, because they had the new fields `failedOp` and `current`.
The recorder was stricter than `openapi.yaml` and the Go library of 1.3.0, which both allow new fields in an answer. For the second run it ignored unknown fields, and nothing else changed. [An independent check](changed-tests-1.4.md#the-last-fix-and-two-tests) has accepted that change.
A user's own client with a strict parser would fail in the same way, so [the upgrade page](../../docs/operators/upgrade.md) now says so.

**Seed 11.** This run had 1,500 steady writes a second, large events and nodes of 256 MiB, which left little spare capacity. Its longest wait was close to the limit, and was not traced.

**Starved nodes.** A node that shared a processor with 16 or more busy loops lost all or nearly all of its shards to other owners, under load. With 4 or 8 loops it kept them.
