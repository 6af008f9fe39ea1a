# An independent test of full disks and bookmarks

It ran at 33302ae5, on real processes that shared five cores. Small disks were tmpfs, with the smallest reserve, 2 MiB. No acknowledged write was lost or doubled in the runs that read them back.

| Run | Result |
|---|---|
| `drill --faults full-disk --duration 70s --rate 1000` | Passed, with six faults. |
| A lone node, 200 writers of 180 kB, a kill while full, then room | It ran on, and had all. |
| One writer, 16 shards, one small disk | [The node met the last byte](../bugs/move-waits-for-a-full-disk.md) in 4 runs of 8. With the fix, in 0 of 5, with at least 1.5 MB left. |
| 200 writers, 4 shards, with the fix | [It still fails](../bugs/burst-passes-the-reserve.md), in 2 of 4. |
| 4 writers, 2,000 shards, with the fix | It still fails, in 1 of 5 with one small disk and 1 of 2 with three. |
| Draining and removing a full node | Both work. One that has met the last byte is drained too, but can't start, and so frees nothing. |
| All three full of records that expire, with `erase-within` at 4m | Reads and writes got `OVERLOADED`, which does not name the disk, and `status` said only `DEGRADED`. Two nodes got out once the records expired. The third met the last byte, and stayed down until it had room. |
| `backup --follow`, encrypted, 200 shards, killed seven times: to a folder, and to a mock of S3 that takes 6 s an object, with and without images renewing | The sound ones verified, and all exported the last write. A flipped bit was found, and its shard copied again. The bookmark moves only after 64 parts, so runs of 30 s seldom moved it, and called nothing saved. |
| The simulator's seed 3000000000000990247 | [An old disk passes for a fork](../bugs/old-disk-forks-from-a-fellow.md). |

## The replaced tests

- **The proof that [saved-before-it-is-read-back](../bugs/saved-before-it-is-read-back.md) can't be mended:** its two histories do look the same, but it shows a choice, as 1.1.0 waited. The known issue and an expected failure are back.
- **Its probe, by `TestAReadingThatGetsNowhereVouchesForNothing`:** weaker, as it makes no cut, and a cut was what ended the wait. `TestRestartsNeitherHideDamageNorForgetIt` does cover the bookmark.
- **Two steps of `TestCutsAfterARestartAreKeptAtOnceAndCalledSavedLater`, by `TestALongReadingRaisesNoFalseAlarm`:** together as strict.
- **`test/known/move-waits-for-a-full-disk`, by `TestNodeRunsOnWhen…FillsItsDisk`:** smaller, but they fill the disk and check more. Old and new have one shard, which hid the bug above.
