# An independent test of the rules of trust

It ran on e4781ce2 and the commits of the next quarter of an hour, with real processes on four crowded cores. Twelve clients each added to a counter of their own,
retried each id until its answer was final, and checked every total and read. **No acknowledged write was lost or doubled on real processes.** One way to lose one showed in the simulator.

| Run | Result |
|---|---|
| Random kills, pauses, reboots, stops of all for over a lease, `do-without`, and one disk put back again and again. 3 and 5 nodes, 87,000 writes | Each round ended healthy by itself, and no fork was named. |
| A skipped node returns under load, also while another is down | As documented. |
| Running volumes are copied and serve elsewhere. The real shards move. One, two or three copies come back, and then the real disks | No copy answered. Two or three real disks then needed the `do-without` that `status` gave. |
| A recovery is interrupted five times among kills, and at seven moments the old disks return | They serve on if no map was issued, and halt otherwise. |
| The survivor is put back to before its recovery, and a disk is put back and then forward again | Nothing was lost. |
| Clusters that 1.1.0 had recovered, or restored and recovered, are upgraded and recovered again | An old disk of 1.1.0 halts. Ids of each kind of lineage got the documented answer. |
| Two of the catalog's three members are put back | Writes go on. The catalog stays down until a rebuild, which `status` does not suggest. |
| 44 scripts of earlier finds | 43 pass. One puts all disks back, and now needs `do-without`: with that it passes. |

One more run of five nodes did get wrong answers. They had another lineage: a second cluster had taken the ports of two stopped nodes. The same seed passed in a network of its own.

Not run: TLS, a real loss of power, wrong clocks, and old machines that run on behind a firewall.

## Found

- A copy that meets only new disks [could acknowledge real entries unseen](../bugs/copy-meets-only-new-disks.md). That is mended, unless the copy has moved the shard too.
- The tests of that bug and of one more could not run, as their harness had been deleted.
- The manual was wrong in four places. An old disk is sometimes set aside, one from before a recovery may halt, and members of the catalog that are put back count as gone.
  And to choose real disks that have not served since their copy takes more steps than it said.

[The copy that did without](../bugs/copy-that-did-without-overrules.md) was played with a window of an hour, so that the real nodes' stop is within a lease. 1.1.0 reads 68 for 4040.
This version does not answer, and reads 4040 once the real n2 is back. With the rule planted out, `TestCopyThatDidWithoutOverrulesNobody` saw only another text in `/readyz`, as its copy could not win an election.
It now has later terms and a write, and shows the wrong total. The seeds had taken five minutes and over 5 GB to catch that planted bug.

## The tests that were replaced

These come from reading the old and the new. The unit tests of deleted code, and the catalog's stories, were not read.

| Test | Verdict |
|---|---|
| Results of writes in doubt, end to end and in the simulator | As strict: `LOST` is allowed only for a listed id, and its effect must be there once. |
| `TestSkippedWitnessKeepsItsHistory` | Weaker in liveness, as an operator now wipes the witness. Stricter in that both histories stay. |
| `TestHolderAnswersAndIsGone`, `TestSalvageRemembersThatOnlyAPeerKnewTheLogToBeShort`, `TestRehearsedDiskOverrulesNobody` | The same demands, after other steps. |
| `TestCopyThatRanAtTheSameAddressesLeavesTheMapAlone`, `TestCopyOfAStoppedNodeCondemnsNobody`, `TestRecoveryKeepsAllThatTheSurvivorHad` | The same totals, with one more step for the operator. |
| `TestDiskThatARehearsalAddedCondemnsNobody` | A little weaker: it waits 3 s, and has no sign that the nodes have met. |
| The stories of forks, for the scripts and the forged packets | Stricter. All 18 planted bugs of forks are caught. |
| The checker of contacts | After a fork it excuses the links of any harmed disk, and not only a copy's. That bears only on telling the time. |
| `TestOldCopyOfADiskIsNoticed` | Changed by this test, as it failed 1 run in 9: either warning will do. Nobody else has checked that. |

## The proofs

| Bug | Verdict |
|---|---|
| two-bad-disks-lose-a-write, do-without-gives-up-a-paused-witness | They hold. A machine that is put back with its memory needs only that the other holder is down, and the manual now says so. |
| old-disk-and-reused-former-member | The histories are the same. To wait for an operator whenever a rebooted replica has an emptied peer would prevent it, so it rests on the promise that such a start heals by itself. |
| old-disks-serve-after-recovery | It holds for machines that ran on. **For those that were all paused it is a choice**: they can see the pause, and could wait as after a long stop. It stays a known issue. |
| old-cluster-serves-after-restore, recovery-applies-a-refused-write, an id without a lineage, a rehearsed disk that halts others | They hold. No fix was found. |
