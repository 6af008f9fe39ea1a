# A review of the changed tests, before 1.5.0

Someone who wrote none of these changes read each, and asked whether the test still catches what it did. The verdicts are from reading, unless a row says more.

| Change | Verdict | Why |
|---|---|---|
| The tests of two false forks (43de604f) | Stricter | It adds two tests, and ports one planted bug. We ran that, and it is still caught. |
| The checkers learn a failed condition's value (93ff4880) | Stricter | The simulator demands the exact operation and value, and a part's must have been its record's. |
| The owner's log may have the state that failed a part (93ff4880) | Weaker, as the promise is | That state is now told to every retry. The test had also stopped seeking parts' keys in the outcome, which has since been put back. |
| `leapsAfter` takes the owner's word that its time was steady | **Weaker, and now strict again** | It follows the backup. But `TestAFailoverPassesForNoLeap` no longer held that the logs alone show no leap, and a backup that reads after the next failover has only those. It does again, and passes. |
| `leaveBehind` starts the sound node last | As strict | The old order let that node catch up, so the tests could miss their own case. No assertion is gone. |
| `TestPlanIsSafeAndArrives` places a stuck shard elsewhere | **Weaker** | It excuses a shard that never reaches its placement, in format 10 only. That is [a bug](../bugs/called-off-refill-bars-a-spare-node.md), which now has an expected failure. The test can't be strict again until that is mended. |
| A recovered gap, and restarts on a tmpfs, on real nodes (a55a590f) | Stricter | It only adds. With the fix taken out, the second test fails: 16.8 MB are gone, of 1.6 allowed. |
| The story that replaced the script `old-disk-forks-from-a-fellow` | As strict | It is the same story. Three planted bugs are now played with the fix's rules switched off, as those would hide them. |
| The test that replaced `accepted-loss-cuts-off-nodes` | **Weaker, and now strict again** | It stayed inside the catalog's package, and no test gave the command `--without`. `TestAnAcceptedLossCutsOffOnlyTheStoppedNodesThatItNames` plays the script's story on real nodes. |
| The tests that replaced `answer-shows-under-another-key` | Stricter | They add cancels, forwarding and the stream to the script's look-up. |
| The case that replaced `outbox-shuns-a-second-restore` | Stricter | It has four languages, and two clusters that must not be followed. |
| The freeze of format 10 (c92b4765) | **Weaker for format 9, and now mended in part** | Every family moved to format 10, and only seeds with parts stayed in 9, in which each cluster of 1.4.0 runs until it finalizes. `TestSeedsInFormat9` has 13 families there, with fewer seeds than before. For format 10 it is stricter. |
| The check of a map's fields covers format 9 (089ed22e) | Stricter | It only adds. |
| The console's tests click in one step (0d6b5c59) | As strict | The element must still be what a pointer would hit, and the page heeds no other event of a pointer. |
| Each case of coded merges has simple rows (04d7198c) | Stricter | The random rows stay, and each fitting case must take the short way, where one in 25 had to. |
| The rolling upgrade also starts from 1.4.0 (51424f4c) | Stricter | The run from 1.3.0 keeps all its assertions. |
| Two planted bugs are caught again (2b2f1817) | Stricter | `TestCandidateForgetsItsTerm` now demands its own case. The other bug is played without a second defence that hid it. |
| The outbox's model counts expired writes with other dice (c1547140) | As strict | The mixes and the number of seeds are the same, and the old seeds keep all other checks. We ran it on the unchanged machine: the counts add up to 2,511, just as the bounds do. It was made because the next change exceeds four of the old bounds. |
| Those bounds, with the cancel for a farewell (b2b5560d) | **Weaker by six writes** | Two new allowances add seven, and one bound falls by one, so 2,517 may now expire. That is [the fix's real cost](../bugs/undone-write-passes-a-later-one.md), and each allowance is exact and tied to its cause. The old total can't be had with the fix. |
| The check of order across copies (b2b5560d) | Stricter | Each new exception is a part of an old one. The former script's story is now an ordinary test. |
| The test that replaced `copied-events-are-not-holes` (98ad2662) | Stricter | It has the same story on real nodes, and reads every replica. |
| The script `saved-onto-what-is-cut-short` keeps the file's date (a1fabdf4) | As strict | It now shows what the fix has left. |
| Two transcripts of farewells gain the cancel (b2b5560d) | As strict | We did not read their lines. Their stories demand the same results as before. |
| Four planted bugs are caught by stories, and no longer by seeds (badeafca, 87c121ad, 9b3e3b9d) | As strict for those lines | Each edit is the same, and must still break a named promise. But **the random seeds had stopped finding them**, or did so too rarely, so these four no longer show that the seeds would find such a bug. |
| `follow-up-ignores-a-lock` is hunted in format 9 (badeafca) | As strict | Format 10 defers a follow-up before that line, and has a planted bug for the deferred ones. |
| The test of joiners as keepers follows a new rule (e312b730) | **Weaker, and now strict again** | It has seven sizes where it had two, but only counted the keepers. It again demands which nodes they are. |
| The recorder's rule for expired writes (dd0ee450) | Stricter | Each exception is a part of an old one. |
| The tests of the catalog's ports wait for them, and ask the kernel what is open (96623f0e, 0e14447a) | As strict | The bound is the same. No test there is about how soon a port listens. |
