# CI

**The problem.** `.ci/run` took 36 minutes on 32 cores, and its first failure ended it. It also had blind spots: no whole node ran under
the race detector, nothing ran `-planted` or `-guards`, and an expected failure that went wrong in a new way counted as a skip.

**The choice.** Stages run side by side in lanes. A lane with real nodes has cores of its own, and the others run at idle priority on all cores.
The two stages that judge waits [run first, and alone](bugs/drill-loses-its-room.md). How many tests a stage runs at once is fixed, so a wider lane gives each more room.

## A short run for every change

**The problem.** The run grew to 23 minutes, and refused three finished pieces of work. It ran most tests of real nodes three times:
in `go test ./...`, thorough, and raced. Each repeat was another chance for a rare failure that had nothing to do with the change.

**The choice.** `.ci/run` now has five stages, and runs each test of real nodes once, on lanes of 16 cores. Only the Go library's
basic conformance cases run twice. `.ci/run --all` keeps the lanes described above, and all that ran before.
The stage `slow` reads the log of `readme`, and runs the thorough form of exactly the tests that were skipped there. So it needs no list of tests.

These figures are from five crowded cores of a busy machine, with four to seven tests at once. Crowding inflates the CPU times too.
The last two columns are estimates from those figures, and the first whole runs follow the table.

| Stage | CPU, s | Sum of its tests' times, s | Its longest test, s | Estimate for 32 cores, s | For 2 cores, min |
|---|--:|--:|--:|--:|--:|
| `build`, with the dependencies in the cache | 590 | | | 40 | 5, or 10 with an empty cache |
| `readme` | 1,340 | 1,570 in `./test` | 70 | 250 | 13 |
| `slow`, after `readme` | 900 | about 2,600 in `./test` | 200 | 280 | 12 |
| `conformance`, with 20 kills | 2,810 | 7,020 | 107 | 480, with 80 for SQLite | 31 |
| `simulator` | 2,010 | | 272 | 400 | 17, so it is left out |
| `lint` | about 400 | | | 250 | 5 |

| Whole run, on 32 cores | Took, s | Verdict |
|---|--:|---|
| `--all` at b328761e | 1,855 | Three tests failed: [a test that raced with its node](bugs/removed-node-outruns-its-test.md), [a real bug](bugs/jump-between-owners-expires-a-young-id.md), and [a story that did not wait for a late map](statements.md#a-wait-for-a-late-map). The raced simulator was the last stage to end, after 1,544 s. |
| Default at 9786f559 | 688 | One case failed in three languages, by [a real bug](bugs/many-records-fill-their-own-link.md) that only the wider lane shows. The stages took 20 s to build, 199 for `readme`, 355 for `slow`, 518 for `conformance`, 348 for `lint` and 668 for `simulator`. |
| Default at 27e18b72, twice | 868, 861 | Both passed. The simulator took 836 s in the first, and every stage took more processor time than before, probably on a crowded host. |
| `--all` at d3a5b68e | 1,830 | One test failed: [the raced drill, which was probably starved](bugs/drill-loses-its-room.md). |
| Default at 5e5a2626 | 521 | Passed. The stages took 211 s for `readme`, 301 for `slow`, 403 for `conformance`, 278 for `lint` and 416 for `simulator`. |

The simulator was the last stage to end, because it runs at idle priority and most of its tests run one after another. Its tests are now dealt to eight processes in turn, where three had shared them by their first letters. Nobody has timed the run on two cores. If a new test makes the run too long, look first for a test of real nodes
that takes minutes or lacks `t.Parallel`, since no number of cores shortens those.

| Option | Why not |
|---|---|
| Run `readme` and all of `plain` side by side | It would save about three minutes, but some 150 tests of real nodes would run twice. |
| Give `go test ./...` the tag `thorough` through the environment | That is no longer the command that a newcomer runs. |
| Find the slow tests by reading the source | Helpers and subtests call `SkipUnlessThorough` too, and a test that was missed would be missed in silence. |
| Run the conformance suite in one process | Eight of its top-level tests run one after another, with few subtests each. They left the lane nearly idle for over five minutes. |
| On two cores, run the simulator at idle priority beside the nodes | The nodes leave too little time there, and the simulator could meet its time-out. |

## Checks that could pass on nothing

| Check | What was wrong | Now |
|---|---|---|
| The expected failures | A script passed whether or not it showed its bug. | It must show the bug, unless it is marked as depending on timing. |
| `require.Never` | It passes if its condition never returns. | `devtest.Throughout` waits for each check, and makes one more after the span. |
| `TestShortDrill` | It skips its limit of 10 s on a machine without room. | The stage `waits` gives `-conclusive`, and that skip is then a failure. |
| `TestChangesDoNotWaitForANodeThatIsKnownToBeSilent` | It had a bound of 2 s, which a node also met if it never asked the paused one. | It waits for a counter of the queries that were given up early. |
| `TestALostHandshakeGivesWayToTheNodesOwnLink` | It had a bound of 8 s. | Its handshake may take an hour, so a packet leaves only if the handshake gives way. |
| `TestTheListOfRefusedFollowUpsPassesOverADeadShard` | It had a bound of 15 s. | A test in virtual time has that bound. It does not cover the nodes' own delays. |
| `TestNeitherAFeedNorAReadWaitsForSilentFeeds` | It has a bound of 5 s. | The bound stays, and the test has moved to the quiet stage `waits`. |

No counter can replace the last bound. With and without [the fix](bugs/feed-beside-silent-ones.md), a library cuts about as many silent polls short
before the event comes. Only their length differs, and the libraries' timers are constants.

Eight scripts are marked as depending on timing. Each races something, or judges the machine's speed, and its mark says which.
In one run on crowded cores, 37 of the 38 scripts on real nodes showed their bugs. The exception was `busy-scanners-catch-up-late`,
whose longest wait was 83 ms against a limit of 500. So that bug may be gone, or may need a slower machine.

## What each stage costs

Measured on the code of 1.1.0 or just after, on six cores of a 32-core machine whose load was 20 to 70. Two or three stages often shared
those six, so the times are high. `.ci/run` prints such a table for each run.

| Stage | CPU, s | Took, s | Its longest chain |
|---|---|---|---|
| Compiling all three ways, with an empty cache | 1,200 and more | 130, eight packages at once | SQLite for Node.js, 80 s |
| `race-nodes` | 1,650 | 525, six tests at once | following a backup through faults, up to 370 s |
| `race` | 1,050 | | the store, 240 s of CPU |
| `plain` | 780 | 390, six at once | the catalog, 150 s |
| `readme` | 630 | 180 | |
| `conformance` | 1,330 | 660 with six at once, and 580 with nine | Java's 200 kills, 320 s |
| `known` and `known-waits` | about 500 | 1,400 and 670, one at a time | 100 s and 150 s |
| `waits`, `race-waits` | 110, 340 | 95, 150 | the drills |
| `simulator`, `race-simulator` | 790, 1,130 | 230, 340 | the hard scenarios, 130 s |
| `known-simulator` | about 900 | | the sweep's seed 1420, 290 s |
| `guards`, all 141 | 470 | 80 | |
| `planted`, all 250 | 5,700 | | a hunt that finds nothing, 1,000 s of CPU |

With a sixth of the planted bugs that is about 12,000 s, or six minutes of 32 cores. So the 36 minutes were no want of CPU: most tests of real nodes wait for timers,
and each pass waited for its one slowest package. The lanes are cut so that each should end within about ten minutes.
Two cores need an hour and a half or more for the same work.

## On 32 cores

| Commit | Seconds | |
|---|--:|---|
| `bad4d219` | 928 | Five stages failed: a test that lacked a new parameter, a script's quoting, guards that no test missed, and a race in a conformance case. The simulator under the race detector waited for the linters, and then ran its serial tests in one process. |
| `f567fca8` | 717 | Passed. That stage now starts at once, in three processes. It and `conformance` are the longest, at 643 and 621 s. |

A run of all the planted bugs found two that the redesigns had made harmless or moved. One now has a check of its own: that no sound disk is taken for one that has gone back.
The assertion that a leader wins its replayed election is in `raft.go`, outside the files whose guards are removed, as no test can miss an assertion that holds.

## Options

| Option | Why not |
|---|---|
| Start everything at once on all cores | `go test` sizes itself to the machine, so five stages would start 160 clusters together. Starved nodes were behind most tests that failed now and then. |
| Give every stage cores of its own | The simulator's stages are a third of the CPU and read no clock, while the real nodes' cores are idle half of the time. |
| Run the simulator's expected failures beside the other scripts, at a lower priority | Tried. At nice 19 on full cores one got no CPU, and passed its time limit. They now have a lane, and the sweep's seeds play side by side: 290 s in place of about 600. |
| Run a script again if it comes to no verdict | That hides a node that fails now and then. No script on real nodes needed it, even on crowded cores. |
| Draw the share of planted bugs from the commit, or at random | A change to a document could then fail where the commit before it passed, and mending one bug's test would draw others. It is drawn from the engine's source. |
| Tell new code from old by a list of files | New functions in old files would go unchecked. The linters judge the lines that differ from 1.1.0, which needs the history. |
| Linters from conda-forge, for ruff | Debian's come with the installer that CI already needs, and their versions stay put. |

With `--all`, `go test ./...` is the only thing that runs twice, since the thorough tests include it. It is what a newcomer runs, at other sizes and with cgo.
The Go library's conformance no longer runs in the plain and the race passes, where the detector saw only the suite, and neither the library nor the nodes.

## What the new checks found

- **The race detector found no race** in whole nodes, through all of `./test` and the drills. A planted race did end its node and fail the test.
  A slow node showed something else: `waybill init` returned while 64 of 2,000 shards were short of a replica, so the manual's next command,
  `waybill status`, exited 2. `init` now waits for them. On four cores of their own the drills have room even under the detector, and their longest wait is 3.2 s.
- **Two of 141 guards were missed by no test**: that a heartbeat tells of no entry beyond the commit, and that a request for a vote waits for no sync. Each now has one.
- **Three of 250 planted bugs got away.**
  - `copy-not-noticed` survived 20,000 seeds, as the machine's mark shows the same. Its script now puts that mark back too.
  - `voter-campaigns-at-once` and `idle-nodes-follow-each-other` passed their scripts. The first only changes who wins, so its new script asks that.

  Six more need from 1,500 to 6,000 seeds, and a change of the dice could lose them. They want scripts.
- **A script of the simulator took a broken promise for its expected miss**, if the same run had both. That now exits 3, as does a node's panic in any script.

## Ports

The release's tests ran nodes on their usual ports at fixed loopback addresses, and two runs clashed. They now draw the addresses.
All other tests already asked for free ports.

## Still fragile

The simulator's tests give the same result for the same code, but any change to a timer or a message throws their dice anew.
In `TestAShareOfTheSweep`, seed 19 misses "normal again" in one or two draws of 41, so an innocent change can turn it red.

## Tests that failed now and then

| Commit | Test | Cause |
|---|---|---|
| 2b7bf3b2 | `TestShortDrill/plain`, raced | [The machine's wall clock leapt](bugs/drill-misses-a-leap-of-the-clock.md) |
| f89ef212 | `TestShortDrill/secure`, raced | [It lost its processors after it had looked for room](bugs/drill-loses-its-room.md) |
| f89ef212 | `TestCopyKeepsToItsRateAndOutlastsAPause` | [The shard changed owners during its copy](bugs/copy-test-counts-on-one-owner.md) |
| 2d900a7e | `TestDisksThatARecoveryGaveUpDoNotServeAgain` | [A recovery did not wait for nodes that were starting](bugs/recovery-gives-up-on-starting-nodes.md) |
| | `TestOperatorsPage` | [`init` returned too early](bugs/init-returns-before-health.md) |
| | `TestALossyLinkTakesTheConnectionsThatItNeeds` | [One silent strand ended its link](bugs/one-strand-ends-a-link.md) |
| 2d900a7e | the stage `race-nodes` | Its log is lost, so the test is not known. |
| 095a4719 | `TestShortDrill/plain` | [A woken node refused without the time](bugs/woken-node-refuses-without-the-time.md) |
| c9cf9aa0 | `TestAConsumerWaitsForATokenForAsLongAsRenewalFails`, raced | A late dial of net/http added to the fake cluster's wait group while the test's end waited for it: once in 600 runs. The end now lets such dials finish first. |
| c9cf9aa0 | `TestNodeThatCatchesUpKeepsWithinItsBuffers`, every time | New dice showed that [large rounds in a row pass the bound](bugs/catching-up-passes-a-small-budget.md) |
| 095a4719 | `python/goes-home` | [One slow measurement kept a client abroad](bugs/one-measurement-keeps-a-client-abroad.md) |
| 65792ae6 | `TestRehearsedDiskOverrulesNobody` | [`do-without` went by an old survey](bugs/do-without-goes-by-an-old-survey.md) |
| 7c711116 | `TestConsumersThatNeverReadKeepNoWriteOut` | [It counted refused consumers as taken](bugs/refused-consumers-count-as-taken.md) |
| 44a367ed | `TestFollowingWorkersLeaveNoGapWhenOneDies` | [Two leaders had made cuts of one time](bugs/two-cuts-of-one-time.md) |
| 43a2e0d6 | `TestARebootedNodeLetsNoTokenNearItsEndRebuildTheCatalog` | Its rebuild was overruled, and it asked the node while that started again. The rebuild now comes last. |
| aca921a3 | `TestABraidedLinkTellsOfSilenceAndOfDeath`, raced | [It sent one packet, which a slow dial dropped](bugs/braided-link-test-sends-once.md) |
| f52851e2 | `TestRecoveryDemandsThatTrustedDisksAreWiped` | It wanted the original answer to a retry 40 s after the write, with a window of 30 s. `EXPIRED` was right. It now allows that only past the window, and also checks the look-up and the total. |
| 77c77402 | `TestConsoleSettlesADisputeAboutHostileText` | A notice moved the form between the measuring of its button and the click. With a notice that came and went, 6 of 100 clicks were lost. The page now aims and clicks in one step, and lost none of 500. |
| 77c77402 | `TestAMergeOfCodedHeadsGivesWhatTheGeneralOneDoes` | In 4 runs of 300, none of its random cases had the row that it demands. Each case now has some, and it passed 1,800 runs. |
| 042f2736 | Two tests of the catalog's ports, raced | They dialled before the port listened, and one took a closed connection for open if it was held up for a millisecond. |
| f623a6bf | `TestPlantedBugsAreCaught/expired-write-issued-again`, every time | A fix had changed the line that it edits, and the edit is ported. Nothing else failed in that run of `--all`. |

The tests of full disks and of the long log in `./test` passed 90 runs of 90 with nine clusters on one or two busy cores.
With 27 clusters on one core, 13 runs failed. All 13 failed in their set-up, before any disk was full: `onSmallDisk` restarts a node on an empty disk,
and the node was not ready within 90 s, mostly because its catalog member was still rejoining. No test was changed for that.

The three at 7c711116, 44a367ed and 43a2e0d6 are all that failed in 20 runs of `./test`, thorough and eight at once, on the commits from a7a3e9dc to 7647a85c. In 18 of those runs the load was over 100 on 32 cores. None was raced.

At bcdb96da the stage `simulator` met Go's time-out of 20 minutes. It gets only the time that the other stages leave, and had used as much CPU as ever. The time-out is now an hour on any machine.
At c9cf9aa0 two scripts of `known-simulator` met their own limit of 20 minutes in the same way: the whole stage got 671 s of CPU in 1,359 s. They judge in virtual time, and that limit, which is only for a script that hangs, is now 55 minutes.

## A run beside other work

A default run at a load average of 220 failed two tests of real nodes, and both passed in the quiet run that followed. One conformance case met a port that another program had taken.
`TestRecoveryListsTheWritesInDoubtAndCanDropThem` restarts two nodes while the third is dead, and they took over 10 s to come back. After so long a stop they rightly waited for the third. That test still assumes a quicker restart.

## A machine that has run the tests all day

Twelve raced tests of recoveries failed on a busy machine, most of them because a node did not answer for 30 s. The machine's folder of marks in memory had 116,000 files, left by the nodes of a day's tests.
A node lists that folder when it starts, and reads every mark when a recovery asks. It deletes a mark only a day after its directory has gone. A real machine has a handful.
After many runs, delete `/dev/shm/waybill-UID` while no node runs.

## A node that stopped with room to spare

`TestNodeRunsOnWhenCatchingUpFillsItsDisk` failed in one default run of three, at 7124118a. Our first guess, a change of the catalog's files, was wrong.
The test was right, and [the product had a bug](bugs/full-node-never-applies-its-last-entries.md).
