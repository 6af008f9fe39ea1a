# Format 9, and the gate before it

Several changes of 1.4.0 need nodes to write or send something that 1.3.0 does not understand. They share one new format, 9.
The upgrade to it goes node by node, and a node can go back to 1.3.0 until the operator runs `waybill upgrade finalize`.
[Upgrades](upgrades.md) explains why finalizing is the operator's step. That machinery had only been tested against a build whose format number was raised by one, with no feature behind it.

## The rule

**Nothing of format 9 is written or sent until the map says that 9 is in use.** Code asks `Formats.Uses(cluster.Format9)`.

Only writing and sending are gated. Nodes learn of the finalization at different times, so a node whose map still says 8 must read and obey entries and messages of format 9.
That is safe, because the map says "in use" only after every node has reported that it runs the new program and has marked its disk.

## Why a switch, while the format was a draft

The format is built in many steps, and users may run any commit. [Revisions of a draft](bugs/next-build-refuses-todays-data.md) were tried for format 5, and made builds refuse each other's data.
So the draft never reached a user's disk by default. A node accepted it only if `WAYBILL_DRAFT_FORMAT=9` was in its environment.

| Where the switch could be | Verdict |
|---|---|
| A flag of `init` and `upgrade finalize` | Rejected. Nodes would have to report that they read format 9, and then a node of 1.3.0 or its command would ask to finalize the draft. |
| A build tag | Rejected. Tests would compile the program twice, and the released program would not be the one that was tested. |
| **The node's environment** | Chosen. A node without the switch reports that it reads only format 8, so neither `init` nor `finalize` needed a change. It also refuses a draft's directory, and changes nothing there. |

## The freeze

The format is now frozen, and the switch is gone. Commands in the journal that set `WAYBILL_DRAFT_FORMAT=9` are from before the freeze, and now need no variable.
Tests still need clusters in format 8, because every upgrade passes through that state.

| How a test gets format 8 | Verdict |
|---|---|
| Found the cluster with the program of 1.3.0 | Kept for the tests of the upgrade itself. It needs the project's history and a second build, which is too much for every test. |
| A flag of `init` | Rejected. No user gains from a new cluster in an old format, and a flag would have to be kept. |
| **`WAYBILL_FOUNDING_FORMAT=8`, or `Unfinalized` in `devcluster.Config`** | Chosen. It changes only the first map. The nodes report that they read format 9, exactly as after a rolling upgrade. |

We had planned to make format 9 the format of the simulator's plain seeds. That would have changed what each regression's seed does, so the numbers keep their meaning.
Each family has more seeds in format 9 instead, and each story is played in both formats. Seven stories stay in format 8:

- Four are about terms that no list has kept, and one checks that nothing is sent before the upgrade. Format 9 has neither case.
- One searches files for an entry's bytes, which the compact coding hides. The tests of erasure on real nodes search decoded files.
- One needs a copy of the cluster to serve with four of seven disks empty. In format 9 that copy [waits for its keepers](statements.md#what-it-costs).

With format 9 as the default, nine tests of real nodes and of the catalog failed. Each had assumed format 8, and none showed a bug.
Three scripts of open bugs stopped showing their bug, and now found their clusters in format 8.

## What format 9 adds

| Addition | Where it is | Page |
|---|---|---|
| `Predecessors` in the map and in a backup's manifest, and `replaced` in a restore's requests | `base/cluster/predecessors.go` | [stranger-refuses-for-good](bugs/stranger-refuses-for-good.md) |
| `Readmitted` in a disk's identity, which lists the voters that it did without and has heeded again | `storage/identity/judge.go` | [statements](statements.md) |
| Pages of old terms among the private records, and the end of the latest page in a shard's summary | `engine/shard/archive.go` | [copy-meets-only-new-disks](bugs/copy-meets-only-new-disks.md) |
| Writes with parts: `with` in a request and an answer, prepares, questions and a second line in deliveries, locks among the private records, a flag for those in a shard's summary, and one for parts in a logged change | `engine/lock` | [atomic-writes](atomic-writes.md) |
| The message `Terms`, by which an owner tells nodes outside its shard where the latest terms began | `engine/shard/terms.go` | [recovery-applies-a-refused-write](bugs/recovery-applies-a-refused-write.md) |
| The map's `Keepers`, three notes in packets (the keepers' revision, their mail, a closed link), a flag at the end of a `Word`, and `Spared` in a disk's identity | `engine/statement`, `cluster/keepers.go` | [statements](statements.md) |
| The stream table's private records, a fingerprint in the note of a stream's follow-up, and `after` in a delivery that seeks one | `engine/once/streams.go` | [stream-table](stream-table.md) |
| Event files in a store, pointers to them in its segments, and patches with padded packs | `storage/store/event_file.go`, `pointer.go`, `storage/table/patch.go` | [event-files](event-files.md) |
| Records of the shared log and volumes of the long log in the compact coding, with their dictionaries | `model/compact`, `raftlog/compact.go`, `longlog/coding.go` | [compact-coding](compact-coding.md) |
| Blocks of the long log that have offsets in the place of texts, its files `.texts`, and `itemNext` and padding in the shared log | `longlog/borrow.go`, `store/lend.go`, `raftlog/compact.go` | [borrowed-texts](borrowed-texts.md) |
| Coded packs, a dictionary in an index, heads that carry stretches, and a flag for those in the manifest | `storage/store/encode.go`, `carried.go`, `storage/table/index.go` | [coded-tables](coded-tables.md) |
| Samples in the manifest that name an event file's events | `storage/store/event_sample.go` | [dead-photos-keep-their-room](bugs/dead-photos-keep-their-room.md) |
| Heads that repeat the pointers of older heads | `storage/store/inherit.go` | [history-reads](history-reads.md) |
| Event files with staged origins | `storage/store/event_stage.go` | [staged-runs](staged-runs.md) |
| The message `NewOwner`, and notices of new owners to hub servers that ask for them | `engine/route/news.go` | [news-of-owners](news-of-owners.md) |
| The map's `Trust`, the same in a node's answer to a recovery, and a flag for it in a `Word` | `cluster/trust.go`, `shard/trust.go` | [trusted-disks](trusted-disks.md) |
| Five seats in the catalog, and `Absences` in a seated node's greeting | `placement/seats.go`, `catalog/rollcall.go` | [catalog-seats](catalog-seats.md) |
| Filters in tables of completion records, filters in slices, and a run of event files that lies over the runs that it is being merged from | `storage/store/records.go`, `event_merge.go`, `storage/table/filter.go` | [even-merges](even-merges.md) |
| A time at the end of a query for changes, version 5 of a consumer's cursor, and an hourly entry in an idle shard | `engine/changes/since.go`, `owner/times.go` | [start-at-a-time](start-at-a-time.md) |
| The request `Import`, a mark for each imported file among the private records, a digest in the notes of an unfinished history, and a flag for a record's creation in a logged change | `engine/owner/import.go`, `model/record/piece.go` | [import](import.md) |
| `failed_op` and `current` in a recorded answer, `current` in a vote, and `order` in a read of a history | `model/record/failure.go`, `core/format.go` | [failed-value-and-order](failed-value-and-order.md) |

## What guards the gate

| Leak | What would catch it |
|---|---|
| A new kind of message between nodes | The simulator reads every packet of a run in format 8 (`sim/check_format.go`). The drill searches the logs of real nodes of 1.3.0 for packets that they could not read. |
| A new field of the map, which a node of 1.3.0 would silently drop | Each cluster of format 8 in `test/` ends by checking its saved maps against the fields of format 8 (`test/format_gate_test.go`). |
| New bytes in a log or a store | `TestUpgradeDrill` takes every node back to 1.3.0 under load, and audits each answer. |
| New bytes in a backup | 1.3.0 restores a backup that this program took before finalizing (`test/upgrade_rolling_test.go`). |
| A library that needs a new node | The stage `old-nodes` of `.ci/run --all` runs the conformance cases on nodes of 1.3.0. |
| A feature that fails while the nodes disagree about the format | Add `Upgrading` to a seed of any family. The upgrade is then finalized in the middle of the faults, and some nodes hear of it 10 s late. `InNewestFormat` runs the whole seed in format 9. |

Nothing checks a new kind of private record directly. A node of 1.3.0 would carry such a record along without acting on it, so each feature needs a test that it logs nothing in format 8.

## What the gated code costs in format 8

Commit ead07981 has the hooks of writes with parts, statements, the stream table and event files, and the comparison of terms. It ran in turn with aca921a3 on a quiet machine of 32 cores, both in format 8,
with `bench/trial 250000 40s` and a release build. No run had a wrong answer, and the difference is within the noise.

| | CPU a write, µs | p99, ms |
|---|---|---|
| aca921a3 | 36.9, 35.5, 35.8 | 53, 32, 32 |
| ead07981 | 36.1, 35.7, 35.7 | 35, 30, 33 |

The host withheld processors during the warm-up runs, whose p99 were 57 and 48 ms, and during the first run of aca921a3.

## A first run in format 9

Commit b328761e has event files and the compact coding of both logs, and none of the other steps of the storage's redesign. It ran in format 9, in turn with aca921a3, with `WAYBILL_DRAFT_FORMAT=9 bench/trial 270000 60s` and a release build.
The bytes are those that the machine's disk counted, for all three nodes. No run had a wrong answer.

| | Written, GiB | CPU a write, µs | p99, ms |
|---|---|---|---|
| aca921a3 | 30.1, 30.7, 31.0 | 36.2, 36.1, 36.0 | 358, 342, 169 |
| b328761e | 21.6, 21.9, 21.8 | 36.8, 36.7, 37.0 | 555, 212, 237 |

Format 9 wrote 29% fewer bytes for 2% more CPU, though aca921a3 compresses its logs at this rate. A run this short also counts the shared log's zeroing of new files, and makes few merges.
The waits say nothing about either build: the host withheld between 66 and 189 seconds of processor time in each run, where a quiet run loses 2 to 6.
