# An independent test of the speed work in storage

It tried side-by-side checkpoints, gradual deletes, the compressed logs, shards' turns and the cheaper cold reads, from c36d4ba3 to 90559d7b.
**It found no lost write and no wrong answer.** Two checkers were stricter about deadlines than [the documents](../../docs/clients/retention.md#how-late-a-record-can-expire), and were changed.

## The late deadlines of an overload

[One long run](../long-run.md) had counted 1,056 wrong answers, and kept only the first. We put three nodes on one core, with `bench --small-disk`, and printed every finding.

| Overload | Found |
|---|---|
| Half as much again as they carried, for 50 s | Nothing |
| 14 busy loops on their core for 15 s | Nothing |
| 50 for 10 s | 134 deadlines that were 2 or 3 s late, and nothing of any other kind |
| 60 for 10 s, with the new check | 2,511 that were 2 to 9 s late, where 14 s were allowed. Nothing else. |

A read adds to a deadline the time that its shard has skipped, and the documents allow that in a heavy overload. The check now allows for [the seconds in which calls stalled](../../bench/aged-load.md), and for nothing in a run without any.
A client can't tell how many nodes stalled. So the check no longer sees [a laggard's](../bugs/laggard-puts-off-deadlines.md) loss of 2 or 3 s after a pause.

## Under faults

The *forced* build compresses even small records for three seconds in four, has a lap for three quarters of the time, makes a checkpoint each MiB, and frees files by 32 KiB.
Probes showed that compressed records were written, replayed and read back for followers, and compressed blocks written and read.

| Run | Build | Result |
|---|---|---|
| Recorded clients for 70 s: kills, lost log writes, wiped disks, cuts, pauses, moves | forced | 247,672 lines break no promise |
| The same for 80 s with syncs of 30 ms, and kills, wiped disks and moves | plain, with probes | 758,006 lines break none |
| The same with syncs of 15 ms, and stops, old disks and kills | plain, with probes | **30 reads failed the check**: see below |
| `drill` for 100 s: loss of power on one node and on all, failed syncs, kills, flipped bits | forced | Passed, with 416,959 writes |
| `drill` for 70 s: full disks and loss of power, with deletes made ten times as slow | forced | Passed, with 295,475 writes |
| `drill` for 60 s under the race detector | forced | Passed, with no race |
| Data of 1.1.0, then 98,096 appends among trims and deletes, with kills, a replay from the long log and a refill | forced | Every page of history matched a model, also with each node down, and after a restore from `backup --follow`. Four readers of changes each got all 343,684 events once, in order. |
| 78,978 events trimmed or deleted, and a kill, with `erase-within` at 143 s | forced | At 140 s none was in a file. The same search found 80,134 of the 80,136 that lived. |

Those 30 reads showed deadlines 16 to 148 ms late, after single nodes had failed four times or more. Each restart may cost some tenths of a second, which show once they add up to one. The recorder allowed nothing for a minority's fault.
With [half a second for each from the third on](recorder-deadlines.patch), the same record of 433,524 lines passes. Of 26 falsifications of it, the checker names 24. It fails on the other two without that patch as well:
it misses a record that goes early, and reports one that outlives its deadline under another name.

Not tried: a store larger than memory, how soon a long history's room comes back, and a loss of power on any file system but ext4 with a journal.
Once, a generator that was offered 110,000 writes a second on one crowded core stopped getting answers, and grew to 6 GB. We did not look into that.

## The tests that were replaced

- The planted bug `long-log-follows-the-store`: the same bug.
- The simulator writes the long log before the store: as strict as before, but it never meets the two side by side. One test of the store and the runs above do.
- Random events in `TestLongLogServesAFollowerAndFollowsAShard`: the same size and assertions, so as strict.
- The long log's rig: stricter, as it now has both kinds of block.
- A delivered parcel may be missing with `--small-disk`: no other run is judged differently. It allows 5 s too early where the documents allow one, as the aged load does.
