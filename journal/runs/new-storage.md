# An independent test of the storage of format 9

A tester who wrote none of the code had half an hour and four cores of a busy machine. The runs used real nodes of commit d56f9dc6 in format 9, once each, unless a row says otherwise.
**No run lost confirmed data, gave a wrong answer or kept erased text past the cluster's `erase-within`.** There were two finds:

- [dead-photos-keep-their-room](../bugs/dead-photos-keep-their-room.md), which has since been fixed.
- [dev-raises-erase-within](../bugs/dev-raises-erase-within.md), which is fixed. It voided the first search for erased text, which was then repeated.

## The promises, and what was tried

Most runs had 256 MiB a node, so that checkpoints came every second or two. The searches read the files raw, and first found the live texts.

| Promise | Run | Result |
|---|---|---|
| Each write applies once, and reads and changes agree with it | A recorder of all requests and answers, for 100 s on four nodes, with kills, lost log writes, a wiped disk and moves | 361,142 lines broke no promise. |
| | The same at ed955b3b on five nodes, with a rollback, stalls, a join and drains too | **The verdict was red**, for a fault of the recorder. See below. |
| | That run's flags and seed at 248e45f4, after a later change to the store's lists | 430,246 lines broke no promise. |
| Confirmed data outlasts a loss of power and a failing disk | `drill --faults power-loss,power-loss-all,failed-sync,failed-sync-all,full-disk,old-disk,amnesia-image,crash-loop --disk-size 1073741824 --rate 4000 --shards 32 --duration 170s --seed 903` | Passed. |
| The upgrade from 1.3.0 rolls, and can be undone until it is finalized | `drill --old-program OLD --faults upgrade,kill,kill-all,flipped-disk,truncated-disk,empty-disk,move --nodes 4 --rate 3000 --shards 32 --duration 170s --seed 902` | Passed. |
| | 208,000 appends, trims and deletions against a model, with a step back, a kill during `finalize`, and then 25 rounds of kills | All 181,356 live events were right, with each node down in turn. |
| Erased text leaves within `erase-within`, which was 143 s | The same run, with 24,863 erased events | All had gone 58 s after the last write. |
| | 40 records were erased under load while the long log held their texts, with kills | Keys and texts had gone after 55 s. In format 8, at ed955b3b, it took 59 s. |
| Refills and restores bring everything | 141,000 such writes on four shards, with four times to live and none, a refill with a kill in it, a flipped bit in a table's index, and a restore of 458 MB | All 128,684 live events were right, also after the restore. That had no erased text. |
| Damage to the long log breaks neither changes nor catching up | Files of borrowed texts were deleted, cut, zeroed in part and swapped on two nodes, while the third was away. Bits were flipped near a volume's end, and in a file that the store shared. | All 36,405 changes were the same in six readings. The third node caught up with no snapshot. |
| A copy of a stopped node works | All three directories were copied without their hard links | They served every event. |
| Formats 2 to 8 open whole | `TestDataAndBackupsOfOlderFormatsOpenWhole`, changed by hand to finalize each sample or restore it into format 9 | All 23 cases passed. |
| Repairs and full disks | The tests of salvage, bad blocks, the ballast and refills in `test`, with the draft's switch set | Passed. |

**The red verdict.** The recorder names each write by a random amount of 44 bits. Two of its clients drew the same amount, 38 s apart, for different keys and operations, and the checker took that for one write under two ids.
Both requests were made by the recorder itself, and no other check failed. The recorder should draw amounts that cannot repeat.

## A full disk can cost the whole long log

The long log counts a borrowed file as freed when it deletes its link, though the store may still have that file. A node was stopped and its disk of 1 GB filled, while the store shared the long log's 156 MB.
At the start the log gave up two thirds of its volumes, and 40 kB were free. The node refused calls for about 10 s, and was ready once the log was empty. Where the store had merged those files already, the node was ready at once.
That breaks no promise, and nothing was changed.

## The tests that changed since 27e18b72

| Test | Verdict |
|---|---|
| `tableOf` | As strict. Format 8 is unchanged. In format 9 that store has no table of pointers any more, and the event file takes its place, which we checked. So these tests no longer damage a table of pointers, which a long history still has. |
| `TestMergesGoOnAroundALostShard` | As strict. Its assertions are the same. It now sets an event file's garbage by hand, as it already set `vacated`. It fails if a sweep does not pass over a lost shard's missing events, which we checked. |
| `searchable` | Stricter. It searches all that it did, and the decoded packs too. |
| `TestNewerSegmentsAreMergedBesideALongMerge`, `TestColdLookUpsTakeFewReadsAndShareTheirWaits` | The same in format 8, and new in format 9. The second allows a history about twice the reads there, which is the design's cost. |
| `doAllChores` | The same in format 8. For a merge of runs it weighs a step's output and not its inputs, so it would not notice a step that read much and wrote little. The tests of layout did not run in format 9 before. |
| `withASecret` | The same, as the new expression is still 256 KiB a second. |
| `TestTrimsDoNotWalkTheGatheredEvents`, `TestAgreesWithASortedList` | Only signatures changed. |
| `TestRealStoreSeedsWithEventFiles` | Stricter by two marks. The simulated store now patches up to half of a file, so the simulator no longer runs the real bound of an eighth. |

The tests of both logs only gained cases. Commit 42a91e34 added seven saved failures under `store/testdata/rapid`, and the tests that replay them pass.

## Not tried

The kills were random, and were not aimed at a patch, a write-back or a step of a merge. We did not check that any fell there, or that a file was patched.
No store was larger than memory, no node reached a peak of writes, and no purge waited for days. The searches did not decode the files, so they could miss a key. Nothing ran with TLS or S3, and no seeds of the simulator were run.
