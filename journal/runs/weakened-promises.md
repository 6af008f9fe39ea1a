# Promises that were weakened

A promise that was weakened to excuse a failing run is a bug. One that pays for a right answer is not.
Two independent audits have listed such promises, each against an earlier release.

## Weaker in 1.4.0 than in 1.3.0

Someone who wrote none of the code judged each against the code, tests and manual of 1.5.0, by reading unless a row says more.

- **Mended** means that the promise holds again.
- **Back** means that the code had kept the promise, and the manual now has it again.
- **Open** means a bug with a page and a line in [the known issues](../../docs/known-issues.md). Its script in `test/known` has the page's name, unless the row says that it has none.
- **A price** means that to take it back would bring back a worse bug, or take a feature away. The manual states it.

| What was weaker | Verdict | Evidence |
|---|---|---|
| Beside a listed dead node, a brief start on an empty directory cost a node its votes. | Mended in format 10 | [early-removal-spoils-the-old-disk](../bugs/early-removal-spoils-the-old-disk.md), `avoided_test.go` in the simulator. [One rebuild that 1.3.0 made](../bugs/called-off-refill-bars-a-spare-node.md) is still open. |
| A hot key held up writes for over a minute after a fault. | **Open, with no expected failure** | [hot-shard-has-no-machine-with-room](../bugs/hot-shard-has-no-machine-with-room.md). It is down to 14 s on one machine. Only `bench/hot-owner` shows it, in some runs. |
| The README dropped its figure for 120 machines, a p99 of 84 ms. | Not shown again | It was a measurement of 1.0.0. [The benchmarks](../../bench/benchmarks.md#results) have the later, worse ones. No test can hold it, and it has no page as a bug. |
| A far slower node gives up its shards within 5 s. | Back | `TestAShareOfTheSweep` holds it. A throttled node [can miss it](../bugs/sweep-misses-limits.md), which is open. |
| Writes beside a starved node waited until the starving ended. | Mended | [starved-node-holds-writes](../bugs/starved-node-holds-writes.md), `TestANodeThatRivalsLeaveNothingSendsItsClientsAway` |
| In an overload, goodput stays at 80%, no owner changes, and latency is normal 3 s after the backlog. | Back | `TestAShareOfTheSweep` holds them at 150% of capacity. [Heavier loads](../bugs/overload-loses-goodput.md) and [double faults](../bugs/sweep-misses-limits.md) miss them, which is open. |
| A small node stays overloaded after a peak. | **Open, with no expected failure** | [collector-keeps-an-overload-going](../bugs/collector-keeps-an-overload-going.md). An attempt to show it on a small scale failed. |
| A reboot overloads a cluster that lacks a region. | Open | [reboot-without-a-region-sinks-the-rate](../bugs/reboot-without-a-region-sinks-the-rate.md) |
| A restarted node needs half of the keepers to rejoin. | A price | It lets [a machine reboot beside a dead one](../statements.md). |
| Machines that a recovery gave up serve on after one of them reboots, if they are most of the keepers. | Open | [old-disks-serve-after-recovery](../bugs/old-disks-serve-after-recovery.md). It now takes a false `--old-machines-off`. The script has no reboot, so **no expected failure shows this wider form**. |
| A replica that was only paused can wait for an absent node. | A price, and its exception is back | 1.3.0 had that wait, against the same bug. `TestLongPauseCostsNothingBesideAPeerThatTakesPart` holds the exception. |
| With `trust-disks`, one disk that is put back loses writes. | A price | The setting is off by default, and [is the operator's promise](../trusted-disks.md). |
| Plain writes and reads wait for locks, and weaker reads and recoveries can show half of a write. | A price | Only writes with parts cause that. That a dead shard held up healthy ones [is mended in format 10](../bugs/dead-home-stops-healthy-shards.md). |
| Answers have new fields and a new cause, which can break a strict parser. | A price | The changelog of 1.4.0 has the step, and the manual says to ignore unknown fields. |
| Two disasters expired an outbox's unsent backlog. | Mended in format 10 | [lowered-floor-expires-a-backlog](../bugs/lowered-floor-expires-a-backlog.md), `TestTwoDisastersExpireNoBacklog` |
| An outbox's backup from a spell of fast time applies a write twice. | Open for old files | [fast-time-hides-a-sent-write](../bugs/fast-time-hides-a-sent-write.md). `TestThreeDisastersHideNoSentWrite` holds what format 10 mends. |
| A restored outbox sends an undone write out of order. | Open in six rare cases | [undone-write-passes-a-later-one](../bugs/undone-write-passes-a-later-one.md). The script shows the first case, and **the others have none**. That such a write may end as not applied is a true answer. |
| A faulty minority puts deadlines off by one message's time at most. | Back | `TestFaultsOfEachNodeInTurnPutOffNoDeadline`, `TestManyFailoversPutOffADeadlineByLittleEach` |
| A slow disk puts deadlines off. | Open | [slow-heir-puts-off-deadlines](../bugs/slow-heir-puts-off-deadlines.md). Its script has a slow link, and **none has a slow disk**. The two tests of imports that were relaxed demand the exact deadline at creation. |
| The catalog no longer rebuilds itself. | A price | [A stale node rebuilt it](../bugs/stale-node-rebuilds-catalog.md), and edits were lost. |
| `catalog rebuild --accept-loss` cut off stopped nodes. | Mended | [accepted-loss-cuts-off-nodes](../bugs/accepted-loss-cuts-off-nodes.md), `TestNoAcceptedLossCutsOffARunningNode` |
| `shard recover` demands `--old-machines-off`, and could fail to ask. | A price, and mended | It now asks unless one machine has seen the lost disks stop: `TestRecoveryAsksUnlessOneMachineHasSeenTheLostDisksStop`. |
| A client that is moved to an unrelated cluster gets `UNKNOWN`, and then `EXPIRED`. | A price | [The other answer doubled a write](../bugs/stranger-refuses-for-good.md). |
| A cluster that was restored in format 8 gave a wrong `NOT_APPLIED`. | Mended | The same page, and `TestOnlyAPredecessorsIDIsSettled` |
| A node that is down near the end of `erase-within` can be late. | A price | A later purge rewrites the store less often. Time during which a node is down was never covered. |
| The state that failed a part is kept in the write's own shard. | A price | Every retry must be told it. `TestNoLockOrLateImageHoldsTheTextOfAPart` |
| An import delays clients, and stands still on a node that they keep busy. | A price, now in the manual | Otherwise [importers shut clients out](../bugs/importers-shut-out-clients.md). |
| `refused list` omitted a lost shard's follow-ups. | Mended | [slow-list-omits-a-gone-shard](../bugs/slow-list-omits-a-gone-shard.md), `TestTheRefusedListGivesADeadShardSecondsOnly` |
| Go could not settle a write outside its token. | Mended | [go-cannot-cancel-out-of-scope](../bugs/go-cannot-cancel-out-of-scope.md), the case `narrow-token-answer-lost` |
| An AWS profile's settings were ignored. | Mended | [s3-settings-are-ignored](../bugs/s3-settings-are-ignored.md), `TestAProfileThatLeadsElsewhereIsRefused` |
| Older bugs were newly listed. | Open, each mended in part | [A listed dead node](../bugs/long-dead-node-stops-a-refill.md), whose script is new, [another cluster](../bugs/clients-leave-a-cluster-that-answers.md), [a lost edit](../bugs/catalog-forgets-an-edit.md), [`do-without`](../bugs/do-without-gives-up-a-paused-witness.md), [a damaged backup](../bugs/saved-onto-what-is-cut-short.md) and [a rehearsal's revocations](../bugs/restore-takes-a-rehearsals-revocations.md). [A degraded status after `init`](../bugs/init-returns-before-health.md) has **no expected failure**. |
| No copies by hard links, growth by nine nodes, and more headers for gateways | Prices | They pay for fewer bytes on disk, fewer peers, and the fences against old and unrelated clusters. |
| An outbox keeps its order within a shard. | Back | The outbox's model checks each shard's log. |
| Follow-ups keep their order from shard to shard. | Back, with one exception | The simulator's `FollowUpOrder`. In format 10 one that waits for a lock lets others pass, as the price of [a fix](../bugs/dead-home-stops-healthy-shards.md). |
| No read shows an expired record again. | Back, for strong reads | `TestGoneIsShownOnlyOnceCommitted` |
| An export has every write that was acknowledged before it. | Back | Each shard passes a read barrier first, and [the recorder](../../test/recorder) checks each exported key as a read. |
| A change arrives in 0.25 s, and an expired record is erased in half a minute. | Back | For 60 writes on three calm nodes, the longest took 0.11 s and 13.7 s. **No test holds either time.** |
| A revocation ends streams in 0.15 s. | Back | A node looks every 0.1 s. `TestARevokedStreamIsAnsweredAndEnded` holds the ending, and **not the time**. |
| Replicas end within 5% of even. | Back, as an aim | The balancer's `slack` is 5%. **Its tests allow 10%,** or two replicas. |
| Waiting work takes a tenth of memory, and Go sends a write under twice. | Back | `TestAShareOfTheSweep` |
| No clients can keep another out of follow-ups. | Back | `TestHundredsOfTokensKeepNoFollowUpOut`. Without tokens it is [open](../bugs/one-token-stops-follow-ups.md). |
| A returning node needs a fifth of its absence. | Back, with the slower rate for short processors | `replayMultiple` in `core/replay.go`. **No test holds the rate.** |
| Five limits of new features were only in the journal. | Back | They are an idle shard's start time, three nodes' witnesses, a part's dead shard, an import's names, and erased events at a peak. |
| The README lacked the worst bugs, and that a follow-up can be refused. | Back | The bound of 0.5 s for a crash is in the guarantees alone. |
| Each known issue had an expected failure. | **Not mended** | Most have one. But about twenty of the pages that the known issues link to have no script of their name. |
| Few tests of real nodes run in an older format. | **Not mended** | That is now true of format 9 too. Mostly the tests of upgrades and of old data run there. The simulator has `TestSeedsInFormat9`. |
| Only a library keeps the order of writes with parts. | Open, and newly listed | [part-passes-an-earlier-write](../bugs/part-passes-an-earlier-write.md). We showed it on real nodes. |
| A client needs 4 to 10 s to leave a silent node. | Open, and newly listed | [paused-node-holds-http-clients](../bugs/paused-node-holds-http-clients.md). The 4 s keep the requirement. A paused node cost Python 10.02 s on real nodes, which does not. |

## Weaker at 11942f21 than in 1.0.0

That audit listed 52, as W1 to W52.
These verdicts are from reading the journal and the tests. The state of each bug is on its own page.

### Bugs

| | The promise | Its bug |
|---|---|---|
| W2 | One node's crash costs 0.5 s, also after another's return | It holds again, as [no voter is sidelined](../no-sidelining.md). |
| W5 | No fault makes an answer wrong | [The known issues](../../docs/known-issues.md#lost-data-and-wrong-answers) |
| W6 | No fault crashes a node | [move-waits-for-a-full-disk](../bugs/move-waits-for-a-full-disk.md) |
| W10 | An outbox's write expires only after a long absence | [revoked-token-expires-queued-write](../bugs/revoked-token-expires-queued-write.md). After a recovery or a copy, `EXPIRED` is the true answer. |
| W13 | A reused id is refused | [id-reused-on-another-shard](../bugs/id-reused-on-another-shard.md) |
| W15 | An id that a restore refused never applies | [restore-of-mended-clocks](../bugs/restore-of-mended-clocks.md) |
| W16 | An old disk catches up unasked | [old-disk-forks-from-a-fellow](../bugs/old-disk-forks-from-a-fellow.md). A copy's disk, or one from before a recovery, must not. |
| W17 | A stray copy does no harm | [rehearsed-disk-overrules-sound-nodes](../bugs/rehearsed-disk-overrules-sound-nodes.md), [running-copy-stops-real-nodes](../bugs/running-copy-stops-real-nodes.md) |
| W18 | An outbox's write needs only its own shard | [many-dead-shards-stop-sqlite-outbox](../bugs/many-dead-shards-stop-sqlite-outbox.md) |
| W22, W23 | A few clocks can't make the time leap | [cut-after-a-small-leap](../bugs/cut-after-a-small-leap.md) has what a leap can break. |
| W27 | Outcomes hold none of a record's text | [erased-text-stays-in-new-images](../bugs/erased-text-stays-in-new-images.md) |
| W28 | A trimmed history frees its room | [long-history-keeps-its-room](../bugs/long-history-keeps-its-room.md) |
| W30, W31 | The bytes of a write, and the best rate | [write-takes-more-bytes](../bugs/write-takes-more-bytes.md) |
| W34 | Goodput without room | [overload-loses-goodput](../bugs/overload-loses-goodput.md) |
| W38 | No shard moves if most nodes are slow | [full-links-cost-leases](../bugs/full-links-cost-leases.md) |
| W49 | An ended token is refused | [token-returns-after-a-long-outage](../bugs/token-returns-after-a-long-outage.md), [starting-node-trusts-own-clock](../bugs/starting-node-trusts-own-clock.md) |

### Prices of a fix

To take these back would bring back a worse bug.

| | What is weaker | What it prevents |
|---|---|---|
| W1, W20, W21 | A rebooted replica or seat waits for all its peers | [One rolled-back disk loses writes](../old-disks.md). |
| W3, W25, W40 | Under half of the nodes serve nothing and tell no time, and a recovery gives clients a new identity | [Old machines serve beside a recovery](../lineage.md). |
| W7, W14 | Outages put deadlines off, and clocks can shift an id's end | [Wrong clocks erase records early](../time.md). |
| W8 | An id in doubt gets `LOST` | [A recovery changes a result](../bugs/recovery-changes-a-result.md). |
| W11 | An outbox keeps order only within a shard | [One dead shard stops it](../bugs/outbox-waits-for-one-shard.md). |
| W19 | A write outside its token's scope ends as invalid | [One wrong key holds up its shard for ever](../access.md). |
| W29 | The list of refused follow-ups has no bound | [One token stops all follow-ups](../bugs/one-token-stops-follow-ups.md). |
| W32, W43 | `/readyz` waits for the whole search for damage, and gRPC's check does not | [A false all-clear](../bugs/ready-with-a-store-unchecked.md). |
| W33 | A lone replica's damaged log is set aside | [It is cut in silence](../bugs/lone-node-cuts-its-log-in-silence.md). |
| W35, W39 | Notices of an overload come every 1 to 3 s, and libraries wait longer in one | [The notices take most of a node](../failure-at-peak.md). |
| W37 | Names take turns, whatever their ids' age | [Backdated ids starve others](../bugs/backdated-ids-starve.md). |
| W41 | A stuck shard refuses at once | Its calls fill a client's connections. |
| W46 | `s3://` needs credentials | [Missing ones go unsaid](../bugs/s3-hangs-and-goes-anonymous.md). |
| W47 | A restore refuses more clusters | [Outcomes are forgotten](../bugs/restore-forgets-outcomes.md), or [two clusters serve](../bugs/old-cluster-serves-after-restore.md). |
| W48, W51 | A revocation needs cluster time, and a removal ends a certificate | [A token that is dated ahead](../bugs/token-dated-ahead.md) or [a removed machine](../bugs/removed-certificate-joins.md) keeps its access. |
| W50 | A token may cover a former name | [A renamed outbox sends nothing](../bugs/renamed-outbox-sends-nothing.md). |

### Choices

We found no failing run behind these.

| | |
|---|---|
| W4 | An upgrade stops all nodes, so that no code serves old programs. |
| W9 | An outbox has 1,000 ids out, as it sends batches. It can be told to have fewer. |
| W12 | Full copies are weekly. `--images-every` makes them daily. |
| W26 | `erase-within` took the place of a rewrite within seconds, which left the logs out. |
| W42 | [A prefix of keys is reserved](../batches.md), with a character that Unicode keeps out of texts. |
| W52 | There are more tests. |

### Not weaker

| | |
|---|---|
| W24 | No answer depends on a lease. The fences that depend on a clock are W15. |
| W36 | Other pages of 1.0.0 had the same waits. |
| W44 | Bad input is still tested, as by `TestRPCInflatesGzipOnlyUpToTheLimit` and `FuzzPacket`. |
| W45 | `TestOwnerCommitsAheadOfItsOwnDisk` still has the hiccup. |
