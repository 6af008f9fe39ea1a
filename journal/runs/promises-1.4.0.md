# The promises of 1.4.0, checked against a record

A tester who wrote none of the code ran real nodes under load and faults, recorded every request and answer, and checked the record against the promises below.
No write was lost, doubled or torn. One run found [a record that a copy for a consumer leaves out](../bugs/locked-record-misses-a-copy.md), which has since been fixed.

The tool is the recorder that [earlier checks](promises-1.2.0.md) used. [A patch](recorder-parts.patch) teaches it writes with parts, reboots beside dark machines, the upgrade and starved nodes.
The patch also stops the recorder from drawing one amount twice, which once caused [a false alarm](new-storage.md).

## The promises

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
This check did not cover backups, forced recoveries, wrong clocks, tokens, outboxes, imports, `order=newest`, `trust-disks`, the other libraries, or stores more than a few minutes old.

## The checker catches a spoiled record

A clean record was falsified in 75 ways, one at a time. The checker named the expected promise for 73, including all 12 that concern parts.
Half a write, two writes in opposite orders, and two writes that each miss the other were caught by the serial order alone.
A missing change of a follow-up was caught under another name. A record that outlived its deadline was missed. The unchanged checker did not name those two in this record either, but it cannot judge a record with parts.

## The runs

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
