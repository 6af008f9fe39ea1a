# The audit of 1.1.0

This is an audit of version 1.1.0, by someone who wrote none of its code. **No known bug loses or doubles a write by crashes, pauses, cuts or losses of power alone. Many promises are still broken in some case**,
most of them after a disaster, on wrong clocks or in an overload, and one by a rolling upgrade from 1.0.0. [The README](../../docs/known-issues.md) says how to avoid each bug.

"Kept" means that the tests assert the promise and pass, and that no known bug breaks it. It is no proof: [1.0.0 passed its audit](audit-1.0.md), and then [hundreds of bugs](../bugs) were found in it and in its fixes.
"In part" means that the tests pass, but a known bug breaks the promise in some case. The latest independent tests still found new bugs, one of which lost a write, so expect more.

## What was done

The verdicts are of `aefb895e`. A few bugs were found or fixed later, and only [the README](../../docs/known-issues.md) has those. Whatever ran, ran once, on one crowded machine. So waits were judged only in the simulator, and by the scripts of the open bugs.

- **Read:** the page of each bug that is open or fixed in part, and the body of each test below, but not its helpers. Of `Seeds` and its kin, and of `Conformance`, only the pages on [the simulator](../../internal/verify/sim/README.md#what-is-checked) and [the suite](../../clients/conformance) were read.
- **Taken from CI's log of `025c4d99`:** the thorough suite passed, and so did `Conformance` in all four languages. With the race detector one test failed, `MapIsNotTakenFromARefutedDisk`, as a call timed out. It has since been changed to try again.
  That log names packages, and so does not show a test that skipped itself. The fixes after that commit are not covered by it.
- **Run for this audit:** each test below, on the code of `aefb895e`, but for `Conformance`, the three kinds of `Seeds` and the two tests of the simulator's load. All passed, and none was skipped.
  So did *AFailoverIsAPause* with 5,000 clients, at `c8458ad3`. And 25 of [the 68 scripts of open bugs](../../test/known) were run, at that commit or later. Each script showed its bug. Their controls were not run.
- **Taken from CI's log of `dcc1561e`:** the other 43 scripts showed their bugs. Of the bugs below, only [snapshots-depose-their-sender](../bugs/snapshots-depose-their-sender.md), [two-recoveries-both-serve](../bugs/two-recoveries-both-serve.md), [gone-shard-hides-lost-follow-ups](../bugs/gone-shard-hides-lost-follow-ups.md) and the two remnants beside `/readyz` have no script of their own.

Tests' names lack their `Test`. Those in *italics* are of the simulator or of one package. The others run real nodes. A † marks a bug that was written up just after that commit, and was not repeated here.
A bug that loses a write also undoes what rests on it, such as a follow-up, and is not repeated in every such row.

## The requirements

| Promise | Verdict | Shown by | Broken by, and notes |
|---|---|---|---|
| A write is acknowledged only once a majority has synced it | in part | `WriteIsAcknowledgedOnlyByAMajority`, *Seeds* | Replicas that a forced recovery gave up can still act as that majority: [old-disks-serve-after-recovery](../bugs/old-disks-serve-after-recovery.md), [old-machines-serve-while-they-confirm](../bugs/old-machines-serve-while-they-confirm.md) |
| It survives the crash of any minority, and a loss of all power | kept | `AcknowledgedWritesSurviveAnyMinority`, *PowerLossEverywhere* | Once no node runs 1.0.0. |
| A node on an empty, old or damaged disk catches up before it votes, and nothing is lost | in part | `EmptyDiskCatchesUp`, `VolumeIsRolledBackWhileTheOtherHolderIsDown`, `BadBlockCostsOnlyItsShards` | [two-bad-disks-lose-a-write](../bugs/two-bad-disks-lose-a-write.md), [old-disk-and-reused-former-member](../bugs/old-disk-and-reused-former-member.md). With an operator's `--accept-loss`: [do-without-gives-up-a-paused-witness](../bugs/do-without-gives-up-a-paused-witness.md) |
| An id applies at most once | in part | `FailoverNeverDoublesOrDeniesAWrite`, *Seeds* | [id-reused-on-another-shard](../bugs/id-reused-on-another-shard.md), [old-cluster-serves-after-restore](../bugs/old-cluster-serves-after-restore.md), [old-disks-serve-after-recovery](../bugs/old-disks-serve-after-recovery.md) |
| Every retry in the window gets the original result, also after a failover or a move | in part | `RetryGetsTheOriginalResultAfterTheOwnerIsKilled`, *RetryAfterMigration* | Another result: [recovery-changes-a-result](../bugs/recovery-changes-a-result.md), [old-disks-serve-after-recovery](../bugs/old-disks-serve-after-recovery.md), [two-bad-disks-lose-a-write](../bugs/two-bad-disks-lose-a-write.md). `EXPIRED` too early: [fast-clocks-never-mended](../bugs/fast-clocks-never-mended.md), [overruled-jump-ages-an-id](../bugs/overruled-jump-ages-an-id.md) |
| A client's writes to a shard apply in issue order | kept | `WritesApplyInIssueOrderWhateverOrderTheyArriveIn`, *Seeds* | |
| A read reflects every acknowledged write | in part | `ZombieOwnerAnswersNothingFromOldState`, *Seeds* | [old-disks-serve-after-recovery](../bugs/old-disks-serve-after-recovery.md), [two-rehearsed-disks-overrule-most-nodes](../bugs/two-rehearsed-disks-overrule-most-nodes.md), [two-recoveries-in-one-minute](../bugs/two-recoveries-in-one-minute.md), [repeated-recovery-overrules-a-later-one](../bugs/repeated-recovery-overrules-a-later-one.md), and the losses above |
| In a failover a write is answered or refused within 10 s | in part | *FailoverIsAPause*, *EveryCallIsAnsweredByItsDeadline* | [overload-leaves-requests-unanswered](../bugs/overload-leaves-requests-unanswered.md) |
| A refusal says "not applied", which is final, or "unknown" | in part | `RetryGetsTheOriginalResultAfterTheOwnerIsKilled`, `CancelSettlesAWriteEitherWay` | [recovery-applies-a-refused-write](../bugs/recovery-applies-a-refused-write.md), [recovery-on-mended-clocks](../bugs/recovery-on-mended-clocks.md), [restore-of-mended-clocks](../bugs/restore-of-mended-clocks.md), [restore-on-slow-clocks](../bugs/restore-on-slow-clocks.md), [old-cluster-serves-after-restore](../bugs/old-cluster-serves-after-restore.md) |
| A retry past the window is rejected | in part | `RetryOlderThanTheWindowIsRejected` | [one-fast-clock-revives-old-ids](../bugs/one-fast-clock-revives-old-ids.md), [fast-clock-makes-an-outage-a-jump](../bugs/fast-clock-makes-an-outage-a-jump.md), [old-tie-revives-ids](../bugs/old-tie-revives-ids.md), [all-suspended-then-restarted](../bugs/all-suspended-then-restarted.md). None applies an id twice. |
| A shard has one owner, and other nodes only forward | in part | *ForwardedCallIsNeverForwardedAgain*, *Seeds* | After a forced recovery it can have two: [old-disks-serve-after-recovery](../bugs/old-disks-serve-after-recovery.md), [old-machines-serve-while-they-confirm](../bugs/old-machines-serve-while-they-confirm.md), [two-recoveries-both-serve](../bugs/two-recoveries-both-serve.md) |
| An owner that wakes after 20 s, replaced by an election, applies nothing | kept | *ZombieOwner*, `ZombieOwnerAnswersNothingFromOldState` | Only the first pauses it for 20 s. |
| The completion record is in the effect's entry, and moves with the shard | kept | *EffectAndRecordShareAnEntry*, *RetryAfterMigration* | |
| A failover causes no storm of retries, and no bouncing | kept | *AFailoverIsAPause*, *ExOwnersCannotBounceACall* | The first is of the Go library, against a stand-in for the cluster. With 5,000 clients it took at most two attempts a write. |
| What is remembered of ids stays bounded | kept | *MemoryEmptiesAndRetriesStillFindTheirRecords*, *IdleShardLetsItsRecordsGoAndThenRests* | Shown for one id in one shard. Only [1.0.0](fleet-summary.md) has had 60,000 clients. |
| 250,000 writes a second on 120 machines | not checked | | [1.0.0 carried that](fleet-summary.md), and missed its aim for p99. |

## The API and the libraries

| Promise | Verdict | Shown by | Broken by, and notes |
|---|---|---|---|
| Each answer has its outcome, its HTTP status and `now` | in part | *StatusFollowsOutcomeAndCause*, `OpenAPIDescribesRealAnswers` | A node that has no time yet leaves out `now`, by design. One that is cut off can tell a wrong one: [small-leaps-add-up](../bugs/small-leaps-add-up.md), [overruled-jump-ages-an-id](../bugs/overruled-jump-ages-an-id.md) |
| An id with other content is `INVALID` | in part | *ReusedIDIsInvalidButAfterMayChange* | [id-reused-on-another-shard](../bugs/id-reused-on-another-shard.md) |
| A write applies whole or not at all, and bad input changes nothing | kept | `BadInputChangesNothing` | It does not try [the limits](../../docs/clients/writing.md#limits) at their edges. |
| A cancel or a look-up gives the one true outcome, by HTTP or gRPC | in part | `CancelSettlesAWriteEitherWay`, `GRPCThroughAFailover` | The bugs of recoveries and restores above |
| A follow-up applies once if its write does, or is listed | in part | `ADoubleTapPaysTheDriverOnceByEveryWayIn`, `ARefusedFollowUpIsShownUntilItIsCleared`, *FollowUpSeeds* | A forced recovery [may part one from its write](../../docs/clients/follow-ups.md#after-a-restore-or-a-forced-recovery), by design, and can't count those of [a shard that is gone](../bugs/gone-shard-hides-lost-follow-ups.md). None applies twice. |
| It lands soon, if both shards serve | in part | | [expired-record-holds-follow-ups](../bugs/expired-record-holds-follow-ups.md), and without a bound [half-down-holds-follow-ups](../bugs/half-down-holds-follow-ups.md). No test that was read bounds that wait. |
| A feed's reader misses nothing, and is never moved in silence | in part | `WaitingReadsOutlastAFailover`, `AReaderIsNeverSilentlyMoved`, *FeedSeeds* | Events that 1.0.0 has lost stay lost, and the reader gets `TRIMMED`: [upgraded-record-loses-sound-events](../bugs/upgraded-record-loses-sound-events.md) |
| A record lives until its deadline, and no longer | in part | `ExpiredRecordLeavesEveryDisk`, *OneClockExpiresNothingEarly*, *StartOnFastClocksDestroysNothing* | Early: [fast-clocks-never-mended](../bugs/fast-clocks-never-mended.md), [healed-cut-ends-a-lag-unseen](../bugs/healed-cut-ends-a-lag-unseen.md), and by up to 3 s [slightly-slow-clocks-erase-records](../bugs/slightly-slow-clocks-erase-records.md). Late: [one-fast-clock-revives-old-ids](../bugs/one-fast-clock-revives-old-ids.md), [fast-clock-makes-an-outage-a-jump](../bugs/fast-clock-makes-an-outage-a-jump.md), [missed-end-of-a-tie-puts-off-deadlines](../bugs/missed-end-of-a-tie-puts-off-deadlines.md), [one-paused-machine-puts-off-all-deadlines](../bugs/one-paused-machine-puts-off-all-deadlines.md), [all-suspended-then-restarted](../bugs/all-suspended-then-restarted.md) |
| The four libraries apply each direct write once and in order, and report it truly | kept | *EveryWriteAppliesOnceAndInOrder*, `Conformance` | |
| They hold up no write to a shard that serves | in part | `Conformance` | [dead-shard-holds-up-calls](../bugs/dead-shard-holds-up-calls.md), [future-id-holds-up-its-shard](../bugs/future-id-holds-up-its-shard.md), [go-client-waits-for-its-own-seq](../bugs/go-client-waits-for-its-own-seq.md). In outboxes: [many-dead-shards-stop-sqlite-outbox](../bugs/many-dead-shards-stop-sqlite-outbox.md), [full-queues-stop-go-outbox](../bugs/full-queues-stop-go-outbox.md), [oversize-put-wedges-outbox](../bugs/oversize-put-wedges-outbox.md), [renamed-outbox-sends-nothing](../bugs/renamed-outbox-sends-nothing.md) |
| Nor a feed | in part | `Conformance` | In Java, Python and TypeScript: [many-dead-shards-silence-live-feeds](../bugs/many-dead-shards-silence-live-feeds.md), [feed-beside-silent-ones](../bugs/feed-beside-silent-ones.md) |
| An outbox applies each write once and in order, through kills and absences | in part | `KilledAtRandomPoints`, `FilesThatGoBackInTimeApplyNothingTwice`, `Conformance` | Twice: [old-outbox-backup](../bugs/old-outbox-backup.md). Never: [revoked-token-expires-queued-write](../bugs/revoked-token-expires-queued-write.md). In Java, Python and TypeScript: [restored-outbox-drops-a-write](../bugs/restored-outbox-drops-a-write.md)†. |

## Faults and waits

| Promise | Verdict | Shown by | Broken by, and notes |
|---|---|---|---|
| No fault and no mistake makes an answer wrong, or loses a write | **not kept** | | The bugs above, and [copy-of-a-stopped-node-condemns-sound-ones](../bugs/copy-of-a-stopped-node-condemns-sound-ones.md). Nearly all take a disaster, wrong clocks or a mistake. A rolling upgrade from 1.0.0, below, takes none. |
| A request that a node has read is answered in 4 s | in part | *EveryCallIsAnsweredByItsDeadline* | By the code (`timeout.Reply`), a node whose rounds are stuck answers HTTP and gRPC after 4.5 s. That has no page. |
| With room, a write waits 0.5 s after a crash, and 2 s after a silent fault | in part | *FailoverIsAPause*, *AShareOfTheSweep* | [sweep-misses-limits](../bugs/sweep-misses-limits.md). A stalled disk beside a slow one: [slow-syncs-pass-ten-seconds](../bugs/slow-syncs-pass-ten-seconds.md) |
| It waits 10 s once a majority is back, or with syncs of up to 1.2 s | in part | *HardScenariosKeepTheLimitsThatAlwaysHold*, *FailoverAmongBusySlowDisksKeepsTheTenSeconds* | [minority-waits-after-an-outage](../bugs/minority-waits-after-an-outage.md), [long-pause-stops-a-minority](../bugs/long-pause-stops-a-minority.md), [starved-nodes-start-slowly](../bugs/starved-nodes-start-slowly.md). Slower syncs: [slow-syncs-pass-ten-seconds](../bugs/slow-syncs-pass-ten-seconds.md). By design, [a rebooted node](../../docs/repair/node.md#shards-wait-for-an-absent-node) waits for all its peers, and a record that ended in an outage for up to 10 minutes. |
| A slow node gives up its shards in 5 s | in part | *SlowDiskGivesUpItsShardsOnce* | [sweep-misses-limits](../bugs/sweep-misses-limits.md) |
| Without room, goodput stays at 80%, and no owner changes | **not kept** | *AShareOfTheSweep* | [overload-loses-goodput](../bugs/overload-loses-goodput.md), [sweep-misses-limits](../bugs/sweep-misses-limits.md), [full-links-cost-leases](../bugs/full-links-cost-leases.md), [snapshots-depose-their-sender](../bugs/snapshots-depose-their-sender.md). The test has only scenarios that pass. |
| A node with a bad disk is mended unasked, and none crashes | in part | `OldCopyOfADiskIsNoticed`, `BadBlockCostsOnlyItsShards` | [old-disk-waits-for-a-new-one](../bugs/old-disk-waits-for-a-new-one.md), [moved-node-and-old-disk-wait-for-ever](../bugs/moved-node-and-old-disk-wait-for-ever.md), [witness-moved-once-waits](../bugs/witness-moved-once-waits.md), [restarted-witness-is-ignored](../bugs/restarted-witness-is-ignored.md), [unreadable-data-folder](../bugs/unreadable-data-folder.md). A full disk restarts its node: [move-waits-for-a-full-disk](../bugs/move-waits-for-a-full-disk.md) |

## Operating

| Promise | Verdict | Shown by | Broken by, and notes |
|---|---|---|---|
| A backup is one moment with its ids and follow-ups, and damage to it shows | kept | `RestoreHasEveryAcknowledgedWriteOnce`, `EveryCutKeepsFollowUpsWithTheirWrites`, `BadBackupsAndTargetsChangeNothing` | |
| After a restore, no id from before it applies | in part | `RestoreHasEveryAcknowledgedWriteOnce` | [restore-of-mended-clocks](../bugs/restore-of-mended-clocks.md), [restore-on-slow-clocks](../bugs/restore-on-slow-clocks.md), [old-cluster-serves-after-restore](../bugs/old-cluster-serves-after-restore.md) |
| A recovery keeps every write that its survivor has, and says `LOST` of the rest | in part | `RecoveryKeepsAllThatTheSurvivorHad`, `RecoveryKeepsNoRefusalInDoubt` | [recovery-applies-a-refused-write](../bugs/recovery-applies-a-refused-write.md), [recovery-changes-a-result](../bugs/recovery-changes-a-result.md), [recovery-on-mended-clocks](../bugs/recovery-on-mended-clocks.md), [old-disks-serve-after-recovery](../bugs/old-disks-serve-after-recovery.md), [old-machines-serve-while-they-confirm](../bugs/old-machines-serve-while-they-confirm.md), [repeated-recovery-overrules-a-later-one](../bugs/repeated-recovery-overrules-a-later-one.md). A shard with no replica left needs a restore. |
| Nodes join, drain and are replaced while the cluster serves | in part | `JoinMoveDrainRemove`, `DeadBalancerIsReplaced` | [rejoined-node-is-removed-again](../bugs/rejoined-node-is-removed-again.md) |
| Failover needs no catalog, and that returns with its majority | in part | `FailoverAndRestartWithTheCatalogDown` | [catalog-forgets-an-edit](../bugs/catalog-forgets-an-edit.md) |
| A copy of the cluster does the real one no harm | in part | `RehearsedDiskOverrulesNobody` | It can cost data: [two-rehearsed-disks-overrule-most-nodes](../bugs/two-rehearsed-disks-overrule-most-nodes.md), [two-recoveries-in-one-minute](../bugs/two-recoveries-in-one-minute.md), [copy-of-a-stopped-node-condemns-sound-ones](../bugs/copy-of-a-stopped-node-condemns-sound-ones.md). It can stop nodes: [rehearsed-disk-overrules-sound-nodes](../bugs/rehearsed-disk-overrules-sound-nodes.md), [running-copy-stops-real-nodes](../bugs/running-copy-stops-real-nodes.md), [accusation-outlives-its-copy](../bugs/accusation-outlives-its-copy.md) |
| An upgrade rolls under load, and can go back until it is finalized | **not kept** from 1.0.0 | `UpgradeHasAWayBackUntilItIsFinalized` | [rolling-upgrade-loses-writes](../bugs/rolling-upgrade-loses-writes.md): each hand-over to a node of 1.0.0 can set off [a bug of that version](../bugs/same-size-patch-is-lost.md). The test has no load, and its old program is this one, held to an old format. So [stop all nodes](../../docs/operators/upgrade.md#from-an-earlier-version). |
| A token does only what it may, while it lasts and is not revoked | in part | `Refusals`, `RevocationOutlastsFaults` | [replacement-dated-ahead](../bugs/replacement-dated-ahead.md), [starting-node-trusts-own-clock](../bugs/starting-node-trusts-own-clock.md). A good one is refused: [late-mended-clocks-refuse-new-tokens](../bugs/late-mended-clocks-refuse-new-tokens.md). |
| One hostile token stops no other client | kept | *HostileSendersShutOutNobody*, *RefusedFollowUpsHoldUpNoOthers*, *UnreadAnswersLeaveRoomForANewcomer* | Six can keep large pages out, and hundreds follow-ups: [unread-answers](../bugs/unread-answers.md), [one-token-stops-follow-ups](../bugs/one-token-stops-follow-ups.md) |
| `status`, `/readyz`, the metrics and the console tell the truth | in part | `ReportsFollowAClusterDownhill`, *LostDiskIsNotSettledUntilItIsMadeGood*, `AlertsAndDocsNameRealMetrics`, `ConsoleWhileNodesDie` | An early all-clear of `/readyz`: [ready-with-a-store-unchecked](../bugs/ready-with-a-store-unchecked.md), [ready-before-a-rebuilt-catalog-has-grown](../bugs/ready-before-a-rebuilt-catalog-has-grown.md), and what is left of [ready-before-a-moved-catalog-has-grown](../bugs/ready-before-a-moved-catalog-has-grown.md) and [ready-before-catalog-member](../bugs/ready-before-catalog-member.md). The third test checks only the metrics' names. |
| The commands of the README, and of the pages on a secure cluster and on backups, work as they stand | kept | `Readme`, `OperatorsPage`, `BackupPage` | Those of the other pages were not tried. |

## Not checked

- **Speed, memory and scale.** Every figure of those in these pages is of 1.0.0.
- **The finer rules** of each page, such as the libraries' back-offs and the table of rival maps. Many have tests, which this audit did not read.
- **The packages and S3.** [The tests of packages](../../docs/operators/install.md#what-has-been-tested) were not run for this. By their pages, nobody has tried Amazon's S3, Kubernetes, a container runtime, arm64 or Android.
- **The fixes.** A bug whose page says that it is fixed was taken to be so.
- **New ways to break it.** The audit used the project's tests and checkers, and the scripts of others. It ran no [drill](../../internal/verify/drill/README.md) of its own.
