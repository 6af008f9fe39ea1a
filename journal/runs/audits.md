# Audits

The record of the independent audit of 7308291, with what it kept from earlier ones. It found no wrong answer, and many waits that were too long on a slow and crowded machine.
Most of those drills [later passed on a quiet one](faults.md#at-15bf6d6). Outside reviews of the same code then did lose data, in ways that this audit had not tried.

## At 7308291

Someone who wrote none of the code listed what the requirements and these pages promise, recorded what clients sent and
got back while nodes failed, and checked the record against each promise. The audited commit is **`7308291`**.

**No write was lost, doubled, reordered or stale. But the audit is not clean.**

- **`failover`, `storm` and `disks` failed at full size** (finding 19). Before any fault, p99 was already about 0.15 s. The machine's host was slow, and `8eec929` was as short of processors under that load.
  That may explain the failures. It does not show that the code would pass on a sound machine.
- **At lower rates the results are mixed.** `failover` met nine of its ten targets, and `disks` failed again. `storm` missed two targets. `zombie`, `zone`, `migration`, `catalog`, `overload` and `crude` passed.
- **`outage` failed, with waits of about 21 s beyond its outages,** while the host withheld almost nothing (finding 23). Its cause was not shown.
- **On a crowded machine, seven of eight random drills broke the 10 s,** with waits of up to 65 s (finding 13). Two more, in less company, passed.
- **Slow disks on a majority no longer stop a shard for good, but can still break the 10 s,** by up to 1.7 s (finding 21).
- **This code was not checked on several machines.** On nine, `c51d555` kept every promise that was tested.

## The promises

The evidence at `7308291`:

- **Drills:** ten runs and about 70 minutes of random faults, five runs with TLS. 5.0 million writes, 277 faults.
- **Scenarios:** 13 runs of ten scenarios. 85.2 million writes, 37 faults, and two spells of overload. "At full size" means 110,000 writes a second, from 6,000 clients on 2,000 shards.
- **The recorder:** the auditor's own load, faults and checker. 721,123 writes, 63 faults. A third run gave no verdict (finding 13).
- **Slow disks:** the recorder again, with every sync of some nodes delayed. 202,384 writes, 20 faults.

A row that names an older commit is from an earlier audit, and was **not checked** on this code.

| Promise | How it was checked | Writes and faults | Verdict | Commit |
|---|---|---|---|---|
| A write is acknowledged only once a majority has synced it | [The code](#what-no-record-can-show); drills; slow disks, where no write was acknowledged sooner than a majority's sync | 30 losses of power and failed syncs; 16 spells with a slow majority | kept | `7308291` |
| It survives the loss of any minority | All four | in drills, 4,949,289 writes read back | kept | `7308291` |
| The effect and its completion record share one log entry | The code | | kept | `7308291` |
| Only the fenced owner decides | The code; drills | 22 replaced owners, with writes and reads queued for them | kept | `7308291` |
| A paused owner answers nothing from old state | `zombie` at 50,000 a second | 3.8 million writes, 3 faults; 432 writes and 144 reads queued | kept | `7308291` |
| An id applies at most once, and every retry gets the original result | All four | in drills, 1,038,631 ids sent again, and 1,018,379 later answers | kept | `7308291` |
| No id expires inside the window; from 1.2 windows on it is `EXPIRED` | All four | in drills, 1,593,756 retries inside and 310,255 past | kept, by each id's `seq`; the recorder raised 10 alarms (finding 20) | `7308291` |
| `NOT_APPLIED` is final, a reused id is `INVALID`, and outcomes can be looked up | All four | in drills, 92,502 refusals, 17,463 reused ids and 292,065 look-ups | kept | `7308291` |
| A client's writes to a shard apply in issue order | All four | in drills, 1,073,777 pairs on a key and 1,007,867 across keys | kept | `7308291` |
| A read reflects every acknowledged write, and a write is atomic | All four | in drills, 1,619,724 reads | kept; Porcupine ran out of time on 33 keys there | `7308291` |
| A failover delays a write by at most 10 s, and so does an outage once a majority is back | Drills; scenarios; the recorder | in drills, 4,369,579 writes | **broken** on the crowded machine, in `failover` at full size, in `disks` at 65,000 a second, and in `outage` (findings 13, 19 and 23) | `7308291` |
| The 10 s hold with syncs of about 1 s on a majority, or 2 s if no node fails | Slow disks | 202,384 writes, 20 faults | **broken: 11.7 s** with a failure, and **10.3 s** without (finding 21) | `7308291` |
| A kill, a stop or a rolling restart costs 0.5 s, and a silent fault 2 s | `failover` at full size, and at 85,000 a second | 38.6 million writes, 20 faults | **missed** at full size: 1.1 to 11.9 s. At 85,000: 0.21 s and 1.32 s, but a rolling restart **missed, with 2.5 s** (finding 19) | `7308291` |
| A retry storm stays small, other shards keep a p99 of 100 ms, and latency is normal in 3 s | `storm`, with 5,000 more clients on one shard | 6.6 million writes, 2 kills | 1.09 attempts a write; **missed: 808 ms** at full size; **missed: 169 ms and 7.3 s** at 50,000 a second (finding 19) | `7308291` |
| With crude clients and overload, goodput stays at 80%, memory levels off, and no owner changes | `overload` and `crude` on 3 cores, at `--rate 10000` | 2.9 million writes | kept at that rate: 84% and 98%. **Not checked** at the usual 27,500 (finding 14) | `7308291` |
| An empty, old or damaged disk is repaired unasked, in 90 s | Drills; `disks` at full size, and at 65,000 a second | 47 disks; 25.8 million writes, 4 faults of 24 | nothing lost; **missed: over 90 s** in both runs of `disks` (finding 19) | `7308291` |
| A lost zone costs 2 s | `zone` at 50,000 a second | 2.6 million writes, 3 faults | kept: 1.49 s | `7308291` |
| Writes and failover go on without the catalog | Drills; `catalog` at 50,000 a second | 6 outages of it in drills; 1.4 million writes, 1 fault | kept: 0.14 s in `catalog` | `7308291` |
| Results and expiry move with a hot shard, and no write waits over 0.5 s | `migration` at 50,000 a second | 2.9 million writes, 2 moves | kept: 0.09 s | `7308291` |
| Moves, joins, drains and removals lose nothing, and return when done | Drills | 37 | nothing lost; one removal **took over the drill's 2 minutes** (finding 13) | `7308291` |
| A node stops cleanly when asked | Drills | 22 stops and rolling restarts | kept | `7308291` |
| Five replicas survive the loss of two | The recorder, on 7 nodes | 380,816 writes, 28 faults | kept | `7308291` |
| Memory stays in its budget as clients come and go | 13 windows of 15 s, with `--memory 256MiB` | 2.0 million writes; 9,945 clients replaced | kept: 172 MiB at most | `7308291` |
| Wrong clocks break nothing | The simulator; clients' clocks in drills | 110,000 seeds | kept | `7308291` |
| The outbox applies each write once, in order | The project's own test | 1,179 writes, 200 kills | kept | `7308291` |
| Endpoints, statuses, limits, commands, `cluster.json`, restarts by `argv`, a time to live, a retry over gRPC | A walk through the requirements | 166 checks | kept | `7308291` |
| The cluster mends once faults stop, and a request is forwarded at most once | The simulator | 110,000 new seeds | kept | `7308291` |
| The checks can fail | Planted bugs | 63 of 63 caught | kept | `7308291` |
| Decoders survive bad input | 11 fuzz targets, 20 s each | two got only 495 and 5,186 inputs | no input failed; one run **ended in an error** (finding 22) | `7308291` |
| On separate machines, writes survive a real loss of all power, and wait at most 10 s beyond it | Nine machines | 9.0 million writes; 6 losses of power, 4 of them on all | kept: 8.8 s (finding 15) | `c51d555` |
| There, a lost zone costs 2 s, or 10 s with a slow link | Nine machines | 2 zones; 1 slow link | kept: 1.39 s and 7.5 s (finding 3) | `c51d555` |
| There, a node's wall clock may step by an hour | Nine machines | 3 real steps | kept | `c51d555` |
| Ids last for the real window of 15 minutes | Nine machines | 981,649 retries in its first 10 minutes; 1,053 past it | kept | `c51d555`; `a7d2138` |
| No answer is wrong when nodes fail under overload | An earlier recorder's floods | 3.2 million writes, 65 faults | kept | `9473fc5` |
| Completion records level off on disk; a repair works on a disk too small for its data twice | The same recorder; `bench` | 3.0 million writes; disks 60 to 97% full | kept, up to 90% (finding 16) | `9473fc5` |
| A destroyed node is replaced with no operator | The same recorder | 3 members of the catalog | kept | `9473fc5` |
| Bad tokens and others' names are refused; keys are replaced with no restart; connections are limited | The same recorder | 19,305 forbidden writes; 6,000 connections | kept | `9473fc5` |
| An expired record's bytes leave the store; `catalog rebuild` works | The same recorder | 50 events; 1 rebuild | kept | `a7d2138` |
| 220,000 writes a second on 12 cores, at a p99 of 50 ms | Three benches of 6 s at that rate gave a p99 of over 1 s; the best that passed was 170,000, at 38 ms | | **not shown** on this host (finding 19) | `7308291` |
| 120 machines, 250,000 writes a second, other figures of speed, growing and shrinking, ten calm minutes | Others' work: on [the fleet](fleet.md) a lost zone cost 43 s at `a9c831f`, and it has not been run since | | **not checked** | |
| Overload for more than 90 s or on separate machines, memory against the window's length, the other limits on one client, 24 hours of outcomes, torn sectors, a cold start on wrong clocks, nodes of mixed versions, long round trips between nodes, slow disks at full size | | | **not checked** | |

## Findings

They keep their numbers from earlier audits. Those not listed are fixed, and this page's history has them.
"Stolen" is the share of the processor time that the machine asked for and its host withheld, by `/proc/stat`.

- **3. Mended in `c51d555`, in one run: a lost zone with a slow link broke the 10 s.** With one zone cut off, the link between the other two carried 10 Mbit/s for 6 s.
  Writes waited 7.5 s, against 12.6 s at `8eec929`. A link that stays too slow will still break the 10 s.
- **8 and 10. Open: the 10 s do not hold under overload.** In `overload`, writes waited up to 95 s, 50,405 got no final answer, and 2.1 million were never sent, as their clients were full.
- **12. Not shown to be mended in this code: `disks` and the 10 s.** At full size, writes waited 11.4 s beyond an outage at `7100049`, and 8.2 s at `8eec929`.
  Since then that run has not got as far as an outage (finding 19). At 65,000 a second, this code gave **13.0 s**. A run by the developers gave 19.2 s at `c51d555`.
- **13. Open: on a starved machine, drills break the 10 s.** Eight drills ran side by side, with the same commands and company as at `c51d555`. The load average was 300 to 530, and 22% was stolen. **Seven failed.**
  These are the longest waits, outages included. More was stolen at `c51d555`, so the rows do not show that the code is better.

  | Seed | 60311 | 60312 | 50313 | 60314 | 60315 | 60316 | 60317 | 60318 |
  |---|--:|--:|--:|--:|--:|--:|--:|--:|
  | `c51d555` | 42 s | 33 s | 205 s | 46 s | 31 s | 18 s | 21 s | 10.1 s |
  | `7308291` | 27 s | 25 s | 65 s | 28 s | 23 s | 12 s, and passed | 21 s | 26 s |

  - In 50313, with 2,000 shards and TLS, a node was not ready 90 s after all had been killed. That ended the drill.
  - In 60314, `node remove` still had 543 shards to go after 2 minutes. That ended it too.
  - The recorder's run 60342 had waits of up to 13.7 s. Its run 60343 again stopped without a verdict, as the shards had not all settled 90 s after an outage.
  - Drills 70319 and 70320 and the recorder's run 70345 had far less company, and passed. Drill 70319 has the shape of 50313.
  - **The developers** ran the eight side by side on `c51d555` with the mend for [slow pages](../memory.md#when-a-page-of-memory-stops-a-node), with over half stolen. Six broke the 10 s, with longest waits of 15 to 91 s. In 60314 a node was not ready in 90 s.
- **14. Open again: `overload` and `crude` are not shown at their usual rate.** That needs 55,000 writes a second on 3 cores, and benches carried 39,000 and 42,000. So the audit did not run them at it.
  At `--rate 10000` both passed. That is an easier test: a bench just before carried 20,000, though at a p99 of 284 ms, and far less was stolen during the runs. In `crude`, one node's memory grew by 9.6% of an allowed 10%.
  **The developers' runs at the usual rate missed,** on `c51d555` with the mend for slow pages. `overload` gave 78% with little stolen, and then 47% with much. `8eec929` gave 38% just before that. `crude` gave 63%.
  On a sound host, `8eec929` gave 100 to 135%.
- **15. Kept in one run, with little to spare: the 10 s after nine machines lose power.** Beyond four outages, writes waited 6.7, 8.2, 5.9 and 8.8 s at `c51d555`. The worst were 10.2 s at `8eec929` and 11.8 s at `9473fc5`.
  Elections have changed since, and may take 4 s longer just after a slow sync.
- **16. Open, and documented: a refill needs some room.** On a disk only 3% larger than its data, the node filled it again and then waited for room. Writes went on.
- **17. Open: on crowded machines, faults cost more than their targets.** Random drills hold writes only to the 10 s.
- **18. Mended in `a394395`: a node could crash as it stopped.** No node died by itself in this audit.
- **19. Open: scenarios fail on a machine that can barely carry their load.** No answer was wrong.

  | Scenario | A bench before it: offered, carried, p99 | Stolen | Result |
  |---|---|--:|---|
  | `failover`, full size | 220,000; 193,000; 1.2 s | 13% | **All ten targets missed,** and 58 writes waited over 10 s. A kill cost 1.1 s, a stalled disk 10.8 s, and a rolling restart 11.9 s. |
  | `storm`, full size | 220,000; 188,000; 1.9 s | 14% | **Other shards had a p99 of 808 ms.** The other targets were met. |
  | `disks`, full size | 220,000; 225,000; 2.2 s | 5% in the fault | **The first emptied node was not ready in 90 s.** Writes waited 2.0 s at most. |
  | `failover`, 85,000 | 170,000; 170,000; 38 ms | 1%, then 20% | Nine targets met. **The rolling restart cost 2.5 s.** The host began to take more at about that time. |
  | `disks`, 65,000 | 130,000; 129,000; 264 ms | 19% | Two repairs took 47 and 53 s. **The third took over 90 s, and writes waited 13.0 s beyond its outage.** |
  | `storm`, 50,000 | 100,000; 100,000; 129 ms | 6% | **Other shards had a p99 of 169 ms, and latency was normal only after 7.3 s.** |

  Only the 85,000 is half of a rate that had just passed. The host could not pass twice the other rates when they were run.
  In the three runs at full size, p99 was about 0.15 s before the first fault, and 0.2 to 1.4 s between faults. The host was slow even when it took little: in `disks`, the nodes' cores and the load's were 85 to 90% busy.
  Just after, `8eec929` was as busy under the same load, and had not repaired an empty disk when it was stopped after 25 s. On a sound host it took 6 s. A regression could hide behind that.
  The developers' run of `storm` missed too, with 741 ms, on `c51d555` with the mend for slow pages. All the scenarios need a run on a sound machine.
- **20. A limit for clients: the window runs from `seq`, even if that is stale.** In run 60342 the recorder again raised 10 alarms, for `EXPIRED` between 13.1 and 15 s after it issued a write, with a window of 15 s.
  It had taken each `seq` from an answer to `/v1/time` that was 1.4 to 4.2 s old by then. By its `seq`, each id was over 16 s old, so the answers are as [documented](../../docs/clients/retries.md#making-seq). None applied twice.
- **21. Partly mended in `7776cfa`: slow disks on several nodes at once.** Before, some shards had no owner for as long as the disks were slow. Now none stays without one, and run 70001 passes.
  But **run 70002 failed:** 21 of 129,121 writes waited over 10 s. These are the longest waits on three nodes, in spells of 20 to 22 s. Where a case came more than once, the worst is shown.

  | Each sync takes | `fa76e0c`, run 70001 only | `2048ff2` | `7308291` |
  |---|--:|--:|--:|
  | 0.7 or 1.5 s on one node | | 1.2 s | 1.2 s |
  | 0.3 s on all | 1.4 s | 1.8 s | 1.0 s |
  | 0.7 s on two, or on all | | 5.8 s | 1.5 s |
  | 1.2 s on all | **20 s** | **20 s** | 4.5 s |
  | 1.5 s on two | **21 s** | **22 s** | **10.3 s** |
  | 2 s on all | | **20 s** | 9.3 s |
  | 0 to 2 s on all, at random | | **21 s** | 4.8 s |
  | 0.5 s on all, and one is killed | **13.7 s** | 9.2 s | 5.0 s |
  | 0.6 s on all, and one is cut off | | **17.8 s** | 6.5 s |
  | 1 s on all, and one is killed | | **22 s** | **10.15 s** |
  | 1 s on two, and the third is paused | | **21 s** | **11.7 s** |

- **22. One fuzz run ended in an error, with no failing input.** `FuzzSummary` said `context deadline exceeded` as its 20 s ended, after 101,986 inputs, on the crowded machine. That looks like the fuzzer's own timer. It was not run again.
- **23. Open: `outage` broke the 10 s.** It passed at `8eec929` with the same command, and was not run at `c51d555`. Now 221,914 of 640,658 writes waited over 10 s beyond the outages.
  The longest waited 36.5 s, across outages of 15 and 0.6 s. Almost nothing was stolen. But p99 reached 2.6 s before the first fault, so the nodes or the load's two cores were already behind.
  No bench ran just before it. The developers then ran the command in turn with `8eec929`, which passed at 8.7 s, and with this code and the code from before the change for slow disks, which both failed.
  But the host took six times as much from those two. Side by side on separate cores, this code failed again, and `8eec929` was stopped before its verdict. Its nodes were ready 21.6 s after the long outage, against 4.8 s. **A regression is not ruled out.**

## What no record can show

- **One entry.** `Owner.evaluate` fills one `entry.Write` with the head, the events and the completion record, and adds it to one entry.
- **No answer before a majority has synced.** A new write is answered only in `Owner.Applied`. Every vote and acknowledgement, the leader's own included, waits in `shard.Unsynced` until the log is synced past it.
  Only answers to pre-votes may skip that wait, and they promise nothing. A steady leader commits only what enough followers have acknowledged and its own disk holds.
- **Only the fenced owner decides.** An `Owner` exists only on a leader that has applied its whole log, with an entry of its own term. It answers a read only once a majority has confirmed that it leads.

Earlier audits read that code. This one reviewed every change to code and tests since `c51d555`, and found none that can give a wrong answer, and no test that is less strict. Two doubts are left, from reading alone:

- On three nodes, a stalled disk is left after 4 s, not 0.9, if a peer has lately waited 0.3 s for its own. That would miss the target of 2 s.
- The library takes any quick `NO_OWNER` for a zone that is cut off. After a cold start it may prefer a dead zone for up to 30 s.

## The runs

The audit repeated no failed run on the same code. Runs at lower rates are separate runs, and replace no failure. The scenarios ran one at a time on a 32-core virtual machine.
The first eight drills shared it with two runs of the recorder, the simulator, the planted bugs, the fuzzers, the other tests, the bench for memory, and the checking of one scenario's record.
The last two drills, the recorder's third run and the slow disks shared it with what was left of the simulator and the planted bugs.

    d="waybill drill --disk-size 4294967296 --duration 8m"    # all failed but 60316: finding 13
    $d --seed 60311 --rate 1500
    $d --seed 60312 --rate 1500 --shards 8 --window 10s --secure
    $d --seed 50313 --rate 1000 --shards 2000 --clients 500 --secure
    $d --seed 60314 --rate 1000 --shards 2000 --clients 500 --nodes 5
    $d --seed 60315 --rate 1000 --nodes 5 --shards 128 --window 30s --secure
    $d --seed 60316 --rate 1000 --nodes 7 --shards 32
    $d --seed 60317 --rate 1000 --nodes 4 --shards 128 --faults move,join,drain,destroy,power-loss,false-death,cut-round,amnesia-image,flipped-disk,stalled-disk
    $d --seed 60318 --rate 1000 --nodes 6 --shards 128 --clients 1500 --secure \
        --faults blackout,zone-kill,zone-death,zone-cut,power-loss-all,silent-death,pause,rolling-restart
    d="waybill drill --disk-size 4294967296 --duration 6m"    # both passed
    $d --seed 70319 --rate 1000 --shards 2000 --clients 500 --secure
    $d --seed 70320 --rate 1000 --nodes 5 --shards 128

    s="waybill drill --shards 2000 --clients 6000 --scenario"
    cpus="--node-cpus 10-21 --load-cpus 22-31" few="--node-cpus 10-12 --load-cpus 13-31"
    $s failover --seed 50320 --rate 110000 $cpus --window 1m             # failed, and at 85000
    $s storm --seed 30123 --rate 110000 $cpus                            # failed, and at 50000
    $s disks --seed 30126 --rate 110000 $cpus --disk-size 12884901888    # failed, and at 65000
    $s overload --seed 30161 --rate 10000 $few                           # passed; the developers' were at 27500
    $s crude --seed 50362 --rate 10000 $few                              # the same
    $s zombie --seed 50324 --rate 50000 $cpus                            # these four passed
    $s zone --seed 50322 --rate 50000 $cpus --nodes 6
    $s catalog --seed 50325 --rate 50000 $cpus
    $s migration --seed 50321 --rate 50000 $cpus --nodes 6
    waybill drill --secure --scenario outage --seed 50328 --nodes 9 --shards 2000 --rate 14000 --clients 4500 \
        --window 1m --node-cpus 10-18 --load-cpus 22-23                  # failed: finding 23
    b="waybill bench --duration 6s --check-time 1s --drain 3s"
    $b --rate 220000 --server-cpus 10-21 --load-cpus 22-31               # and at the other rates named
    $b --rate 55000 --server-cpus 10-12 --load-cpus 13-31                # and at 30000 and 20000
    waybill drill --shards 2000 --clients 6000 --faults empty-disk --duration 3m --seed 70400 \
        --rate 110000 $cpus --disk-size 12884901888                      # at 8eec929: finding 19
    waybill drill --seed 30126 --faults amnesia-old --duration 45s --shards 2000 --clients 6000 \
        --rate 110000 $cpus                                              # by the developers: finding 12

    waybill bench --seed 70363 --rate 10000 --duration 200s --window 15s --keep-outcomes 20s --memory 256MiB \
        --mix 0,100,0 --counters 1000 --churn 50 --scanners 500 --hubs 50 --shards 64

    go test ./internal/verify/sim -run 'TestSeeds$' -timeout 0 -first 7030000000 -seeds 70000
    go test ./internal/verify/sim -run 'TestSeeds$' -timeout 0 -first 1000000007030000000 -seeds 30000
    go test ./internal/verify/sim -run 'TestSeeds$' -timeout 0 -first 2000000007030000000 -seeds 10000
    go test ./internal/verify/sim -run Planted -timeout 0 -planted
    go test ./internal/storage/wal -run '^$' -fuzz FuzzRecovery -fuzztime 20s      # and each other target
    go test ./client/outbox -run Killed -kills 200

This page's history has the commands of the figures from older commits.

**The nine machines,** at `c51d555`, had two cores each, in three zones, with TLS, 2,000 shards and the 15-minute window. Two more ran the recorder, at 2,000 writes a second,
and `waybill bench --addr NODES --seed 40271 --rate 14000 --scanners 4000 --hubs 500 --duration 560s --trace DIR`, whose record went to `waybill audit`.

**The recorder** uses the Go library and HTTP, shares no checking code with the project, and is not in the repository. It is unchanged since the last audit, when its checker failed, as it should, on 14 records that were each falsified in one place.
Its runs had seeds 60342 (7 nodes, 800 writes a second), 60343 (5 nodes, TLS, 2,000 a second) and 70345 (5 nodes, TLS, 800 a second).

**For slow disks,** a seccomp filter held each `fsync` and `fdatasync` of the chosen nodes, on 48 shards. Run 70001 sent 200 writes a second for 110 s, and run 70002 sent 400 for 400 s. Their cases and limits were fixed before the mend.
