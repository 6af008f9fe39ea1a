# The journal

One page for each design decision. A page opens with the problem, the options, the choice and the number that decided it, and goes on to what failed and what we guessed wrong.
It tells how things stood when it was written. The [docs](../docs) say what is true today, and [the glossary](../internal/glossary.md) explains the words, with the older ones that these pages use.

## Ten to read first

1. [The request id](request-id.md). Why an id holds the time of its first send.
2. [Completion records](completion-records.md). Why every answer is kept for the whole window.
3. [Effects or commands](effects-or-commands.md). What a log entry holds. Both were built.
4. [The shared log](shared-log.md). One sync for 2,000 shards.
5. [The store](store.md). From 24 µs a write to 3, by not giving Pebble a key for each thing. [A store that has grown old](old-store.md) replaced Pebble by cells and levels.
6. [Raft's fast path](steady-replicas.md). The ordinary case without the library, and the library for all else.
7. [Failover](failover.md). Heartbeats between nodes, and elections that do not collide.
8. [Old and empty disks](old-disks.md). What Raft assumes, and operators break. [Ancestry](ancestry.md) tells an old disk from a copy.
9. [Retry storms](storms.md). Why a request waits at a node and is not refused.
10. [The simulator](simulator.md). What it takes as the truth, and what made it find bugs.

## The rest

| A node | |
|---|---|
| [Speed](speed.md) | Each bottleneck in turn |
| [What each change gains by itself](gains.md) | One table, with the changes that gain nothing |
| [The roofline](roofline.md) | What the machine charges, and the least that a write can cost |
| [Laying work on processors](threads.md) | Pinned lanes and one loop lost. Fewer threads, more pollers and the pacer |
| [Replicating by the packet](by-the-packet.md) | It saved little. Overlapping the waits for memory saved more |
| [Towards half a million writes a second](write-cost.md) | Shards that take turns, a profile for the compiler, and compression that did harm |
| [What replicating one write costs](replication-cost.md) | Lines, copies and visits counted, and three ways in which Go waits for memory unasked |
| [Committing ahead of the owner's disk](own-disk.md) | Two followers are a majority too |
| [A ballast](ballast.md) | How a node runs on a disk without a free byte |
| [What an owner touches for one write](owners-data.md) | Flat calls, one visit to the head, and new keys without a read |
| [The waits on a write's way](batching-delay.md) | Each stage timed, and one batching delay |
| [The rounds of a busy node](busy-rounds.md) | Where each millisecond and microsecond goes near the limit, and which waits pay |
| [What a small machine pays for](small-machines.md) | Wake-ups and packets: the runtime's monitor, one link for two nodes, and fewer rounds |
| [Many small nodes](many-nodes.md) | What grows with the cluster; rounds that read their peers, and the pace of one core |
| [Memory](memory.md) | Waiting for it, and keeping to a budget |
| [Collections](collections.md) | What collections and huge pages cost a busy node, and why its buffers stay in the heap |
| [The peak](the-peak.md) | The current account of a write's microseconds and milliseconds at 400,000 a second, and what stands in the way |
| [The CPU of format 9](cpu-of-format-9.md) | Where each microsecond of a write goes, a cheaper encoder, and what an entry costs |
| [The backlog that never ended](lasting-backlog.md) | What started it, and why a node stood still with idle cores |
| [One turn for all shards](one-turn.md) | Why a busy node decides its writes in bursts, and how its rounds sleep through no collection |
| [What is left of the owner's part](owners-rest.md) | Three small gains, a busy node's garbage, and what lost |
| [A cheaper encoder, with shared runs](shared-runs.md) | Runs of a fixed size that shapes share, and why a plain shared log gains nothing |
| [Cheaper merges, and a checkpoint that can catch up](direct-coding.md) | Heads that are merged without being decoded, and a checkpoint on three goroutines |
| [A hot shard](hot-shard.md) | Why the others waited |
| [Checkpoints that read nothing](blind-checkpoints.md) | Deadlines, erasures and trims on an old store |
| [The disk is the wall](disk-bytes.md) | A write's bytes made long runs worse than in 1.1.0, and what compression wins back |
| [A compact coding for both logs](compact-coding.md) | Half the bytes of an entry, with a small dictionary, and what that costs the processors |
| [Merging less on a very busy node](wide-merges.md) | Where those bytes go, and what wider merges save |
| [The long run's tail](long-run.md) | Mostly the disk: the long log's bursts, the deleting of merged tables, and what is left |
| [Idle cores on an old store](idle-cores.md) | Goroutines that wait for the disk hold Go's processors, and what else limits the aged load |
| [Where a cold write's cost goes](cold-costs.md) | The aged load at 20 times the memory: the collector, indexes, and the slow disk's own share |
| [What makes an old store's tail](aged-tail.md) | The collector in a small heap, where the CPU goes, and PostgreSQL on the same disks |
| [The heap of a small node on an old store](aged-heap.md) | Why format 9 fell behind on the aged load, and where each microsecond and millisecond of a cold write goes |
| [Cold reads](cold-reads.md) | Table files, filters that follow the keys, and many reads in flight |
| [Large records, and uncached keys](patches.md) | Logging only what changed |
| [Writing an event once](events-once.md) | Measured, and not built |
| [A store that has grown old](old-store.md) | Merges of bounded size, deadlines without a list, erasure, and conversion |
| [Event files](event-files.md) | Keeping events by age outside the merge tree, and erasing one parcel by the pack |
| [Even merges, and fewer of them](even-merges.md) | Credit that the writes earn, a later purge, filters of clients, and merges of runs in steps |
| [The long log borrows its texts](borrowed-texts.md) | Offsets into the event file in the place of texts, and one coding for both logs |
| [A compact coding for the tables](coded-tables.md) | A dictionary in each index, heads that carry their pointers, and what histories read |
| [The reads of a history](history-reads.md) | A head inherits its record's pointers, and segments that share records are merged early |
| [A refilled replica keeps the ages apart](staged-runs.md) | The receiver of a snapshot sorts events by the deadlines of their records |
| [The long log](long-log.md) | Two days of entries for followers, backups and changes, for 3% of the processor |
| [Lists](lists.md) | One query to each node, proofs for its shards, and a page whose end only falls |
| [Changes](changes.md) | A cursor with an index for each shard, which the destination commits with the changes |
| [Changes that start at a time](start-at-a-time.md) | A time as the cursor, and a binary search of each shard's log |
| [Import](import.md) | Pieces sent shard by shard, and a mark for each file in each shard |
| [Oldest and trimmed](oldest-and-trimmed.md) | Only all voters can say that a change is gone |
| [Retention](retention.md) | The log erases, and the store purges |
| [Repair](repair.md) | Snapshots that need no sorting, and bad blocks that cost a few shards |
| [Repair at the target's size](refill.md) | Copies share a window at the disk, the search for damage reads past the cache, and zones reboot together |
| [Links between nodes](peer-links.md) | Telling a death from a cut |
| [Settings that change](settings.md) | The map rules; owner zones; a region gets its shards back gradually |
| [Links that lose packets](lossy-links.md) | Several connections in one order, where one carried too little |
| [Stale reads](stale-reads.md) | A replica asks how fresh it is, and dates the answer by the question |
| [Going home](going-home.md) | Clients measure their own distances |
| [Copies that resume](copies.md) | Keep both ends alive, and mend only the connection |
| [Dialing by name](names.md) | The latest answer counts |

| Load and failure | |
|---|---|
| [One design for load and failure](load.md) | Judging waits where no machine has a say |
| [Less in flight](less-in-flight.md) | Five causes of long waits in an overload, and a bar that moves |
| [A failure at peak](failure-at-peak.md) | Notices, handshakes and heartbeats that grew as the cluster fell behind |
| [Admission](admission.md) | One queue at the owner, in place of a gate at each port |
| [Fair shares](fair-shares.md) | What a request takes is charged to its token's name |
| [Slow is not dead](slow-is-not-dead.md) | Measured time-outs, and a slow node that gives way |
| [Giving way at the first stall](first-stall.md) | A starved machine handed its shards over at once, which gained nothing on real machines |
| [Where the time goes](where-the-time-goes.md) | Single writes, followed across 120 machines |
| [Two releases on one fleet](fleet-in-turn.md) | 1.3.0 against 1.4.0, three designs that gained little, and a hot shard that sank the fleet |
| [The fleet in format 10](fleet-in-format-10.md) | Writes keep their 10 s on 120 machines, and the backup does not |
| [The fleet after the mends](fleet-after-the-mends.md) | Two runs: one kept the 10 s through both faults, and in one the hottest shard had no machine with room |
| [News of owners](news-of-owners.md) | Gossip tells nodes and hub servers where shards have gone |
| [The longest waits](waits.md) | Five that missed their limits, and why |
| [Coming out of an outage](outages.md) | Capacity that was there, and wasted |
| [Full links](full-links.md) | Overload with no replica to spare |
| [When all disks are slow](slow-disks.md) | Slow was taken for dead |
| [The fleet](fleet.md) | What only scale showed |
| [Times abreast](clocks-abreast.md) | Writes waited for as long as the nodes' clocks differed |
| [No sidelining](no-sidelining.md) | Why [sidelining](sidelining.md) went, and a reboot waits for every peer again |
| [Statements](statements.md) | A reboot beside a dead machine, without either loss of sidelining |
| [Trusted disks](trusted-disks.md) | A setting with which three machines serve through a death and a reboot, and what it risks |
| [The catalog beside a dead machine](catalog-seats.md) | Five seats, a waiting member that is replaced, and a wait for a rebuild that outlasts its balancer |
| [The release that was never published](unpublished-release.md) | Which of its work was kept, and the bugs that it found |

| The cluster | |
|---|---|
| [The catalog](catalog.md) | Using etcd, and keeping it from mattering |
| [Only an operator moves a node to another catalog](operator-moves-catalogs.md) | One command in place of counting nodes, and a new cluster id for a copy |
| [Follow-ups](follow-ups.md) | Exactly once across shards, in records that were there already |
| [One write that changes several records](atomic-writes.md) | Locks, and a two-phase commit whose decision is the completion record |
| [Upgrades](upgrades.md) | Why finalizing takes two steps, and why one upgrade stops all nodes |
| [Locks that end by evidence](locks-by-evidence.md) | The rules that replaced one timer, and a check that writes with parts make progress |
| [The order of calls](order-of-calls.md) | One place in the order for each write, and the random test of that |
| [A slow shard](slow-shard.md) | How a library keeps one slow shard from holding up the others |
| [A round's overhead](round-overhead.md) | How admission tells a round's fixed cost from dear calls |
| [Holes](holes.md) | Finding and mending events that a pointer does not find |
| [The keepers during a repair](keepers-during-a-repair.md) | When the keepers may change, and statements about replaced disks |
| [Time that counts](time-that-counts.md) | When a shard's odometer stands still |
| [Volumes' serials](volume-serials.md) | A witness outside the disk, and why it can't end the two waits after ordinary faults |
| [Room for a hot owner](room-for-a-hot-owner.md) | Why a hot shard's owners refused writes that they could have decided |
| [Format 10](format-10.md) | What the fixes in 1.5.0 share |
| [Format 9](format-9.md) | One gate for all that 1.3.0 would not understand, and a switch while it is a draft |
| [Placement](placement.md) | Where replicas go |
| [Backups](backup.md) | Cuts, generations, and the fence on ids |
| [Backups of 48 TB](backup-workers.md) | Workers, a log in sections, encryption, and the export of a cut |
| [The lineage](lineage.md) | Recording which history is real, in place of guessing |
| [Measured fences](measured-fences.md) | Which clocks can fence old ids, and a hold that was taken out |
| [A check of the proofs](proofs.md) | Which of the known losses really have no fix |
| [Security](security.md) | TLS, tokens and strangers |
| [Access](access.md) | Narrow tokens, and revoked certificates |
| [The console](console.md) | Its figures, and the static program |
| [Naming causes](diagnosis.md) | Busy keys, where writes wait, and disks that fill |

| Clients | |
|---|---|
| [The client protocol](client-protocol.md) | What a message costs |
| [What a request costs the port](port.md) | Fetching ahead and one pass over the bytes. The kernel was at its floor |
| [Fewer, fuller client packets](fuller-packets.md) | Only waiting longer won |
| [Clients' packets under strain, and strong reads](packets-under-strain.md) | Packets emptied when a node fell behind. Lone requests got no cheaper |
| [Sending for the turn](sending-for-the-turn.md) | A count of the clients' packets, and why a hub server holds each until just before its node's turn |
| [Resending on evidence](resending-on-evidence.md) | The client asks, and does not guess |
| [The library's first retries](client-retries.md) | Time-outs, and writes that nobody waits for |
| [What proved awkward in the Go library](library-under-hard-use.md) | Starting offline, saving ids, and writes that end unsent |
| [gRPC](grpc.md) | A second protocol on the same port |
| [Batches](batches.md) | Many writes in a request, at the stream's cost. What a lone one still pays |
| [Libraries for other languages](other-languages.md) | Small ones over HTTP, and one suite for all |
| [The outbox](outbox.md) | When a queued write gets its id |
| [An outbox claims its ids](outbox-claims.md) | Batches, and files that are restored or copied |
| [Three gaps in an outbox's batches](outbox-gaps.md) | Strict chains, traced ids, and giving up by a claim |
| [Shards remember each outbox's highest id](stream-table.md) | Settling an id after its outcome is gone, with no device clock |
| [An outbox's floor is a recorded id](outbox-floors.md) | Why no time that a node tells can hide a sent write |
| [Writes with parts in the libraries and their outboxes](outbox-parts.md) | Order across shards, and files that an older library must not open |
| [A failed condition's value, and a history read backwards](failed-value-and-order.md) | How a home may keep a part's state, and pages from a store that reads forwards |
| [Batches from the smaller libraries](libraries.md) | Asynchronous writes are an outbox with no file |
| [Feeds](feeds.md) | Reads that wait without a new path, and cursors that cost writes nothing |

| Proof and measurement | |
|---|---|
| [The fast path against the library](differential-test.md) | A model, and taking out each guard |
| [The real store in the simulator](real-store-in-the-simulator.md) | Replaying a database from a seed |
| [The auditor](auditor.md) | Judging a run from outside |
| [Faults in drills](drill-faults.md) | Making them with no hook in the program |
| [Regaining copies](three-copies.md) | Checking that a cluster mends while a machine stays dead |
| [The load generator](load-generator.md) | Checking every answer without keeping it |
| [Light load](light-load.md) | Waiting for company only while processors are short |
| [The aged load](aged-load.md) | Measuring a store that is far larger than memory, and its roofline |
| [Switches, and the size of the tests](switches.md) | What is off by default, and why |
| [The manual](manual.md) | Fewer facts in more words, and repairs that a test follows |
| [CI](ci.md) | Stages side by side, and what it used to hide |
| [Comparing with peers](comparing-with-peers.md) | Each at its best |

## Diaries of runs

Every figure and failure, with its commit and command: [what the fixes cost](runs/bug-fixes.md), [tests of the fixes](runs/fix-tests.md), [fresh seeds for 1.4.0](runs/seeds-1.4.md), [the speed of 1.4.0](runs/speed-1.4.md), [the speed after it](runs/speed-after-1.4.0.md), [speed on one machine](runs/one-machine.md), [faults on one machine](runs/faults.md), [batches under faults](runs/batches-under-faults.md), [the promises of 1.2.0](runs/promises-1.2.0.md), [those that were weakened](runs/weakened-promises.md), [the fleet](runs/fleet.md) with [its summary](runs/fleet-summary.md), [the fleet before 1.2](runs/fleet-1.2.md), [the speed of 1.2.0](runs/speed-1.2.md) and [audits](runs/audits.md), with those of [version 1.0](runs/audit-1.0.md) and [1.1](runs/audit-1.1.md). An independent test tried [time and the upgrade](runs/time.md). Another tried [the rules of trust](runs/trust.md), and another [the release](runs/release.md).
They compare with a *baseline*, which is the first working version: commit e4eaa77. Independent tests also tried [narrow tokens and certificates](runs/access.md), [the catalog](runs/catalog.md), [pacing and tokens](runs/pacing-and-tokens.md), [time and missed moves](runs/time-and-strangers.md), [lists and the diagnosis](runs/lists-and-diagnosis.md), [links and overload](runs/links-and-overload.md), [sidelining](runs/sidelining.md), [changed tests and disks in doubt](runs/changed-tests-and-doubt.md), [backups](runs/backups.md), [strangers and recoveries](runs/strangers-and-recoveries.md), [copies and catalogs](runs/copies-and-catalogs.md), [full disks and bookmarks](runs/full-disks-and-bookmarks.md), [the store](runs/store.md), [the long log](runs/long-log.md), [the speed work in storage](runs/storage-speed.md), [the storage of format 9](runs/new-storage.md), [wide merges and reused buffers](runs/large-events.md), [inherited pointers and the loss of a zone](runs/storage-and-repairs.md), [the four libraries](runs/libraries.md), [their outboxes](runs/outboxes.md), [the stream table](runs/stream-table.md), [imports and outboxes with parts](runs/imports-and-outboxes.md), [the promises of 1.4.0](runs/promises-1.4.0.md), [the leads for 1.4.0](runs/leads-1.4.md), [the tests that were changed for 1.4.0](runs/changed-tests-1.4.md), [backlogs with refused writes](runs/refused-backlogs.md), [an outbox's searches](runs/searches.md), [its floors](runs/outbox-floors.md), [regions](runs/regions.md) and [settings and stale reads](runs/settings-and-stale-reads.md). One command times [every way in](runs/ways-in.md). [The first fixes after 1.4.0](runs/after-1.4.0.md), [tests after the speed work](runs/after-the-speed-work.md) have their own tests and costs. [The last check of 1.5.0](runs/release-1.5.md) goes with [a review of its changed tests](runs/changed-tests-1.5.md). The latest figures are from [a third of the target](runs/target.md), [three regions](runs/three-regions.md), [a region's return](runs/region-returns.md) and [a quiet machine](runs/quiet-machine.md).

## Bugs

- [Bugs since 1.0.0](bugs/README.md): one page for each, open or fixed
- [Bugs found by the simulator and by drills](bugs.md)
- [One all-clear](all-clear.md): what a replica must be to count, for `settled`, `/readyz` and `status`
- [Last copies, cold copies and untrue reports](last-copies.md): one bad bit on each node founded a new cluster
- [Time that names, and time that destroys](time.md): the design that replaced these two
- [Judging time by true time](judging-time.md): its checks in the simulator
  - [A minority's clocks set the time](minority-clocks.md)
  - [No one clock is believed](wrong-clocks.md)
- [Calls that did not find their owner](finding-the-owner.md)
- [Bugs at the client's edges](client-bugs.md)
- [The end of the log](log-end.md): a flipped bit passed for a torn write
- [Limits that were never hit](limits.md): small writes to large records crashed nodes for good
- [Bugs at the client port](port-bugs.md): `INVALID` for a slow retry, and one token that could stall a cluster
- [Dials after an outage](dials-after-an-outage.md): hub servers dialled every owner at once, and scanners waited
