# A review of the changed tests, before 1.4.0

Someone who wrote none of the code read every change to an existing test, checker or planted bug from b54e5ccb up to the freeze of format 9, and two fixes of the outbox.
One relaxed test had hidden a fault of the system, and two tests had lost strictness. All three are mended. No wrong answer was found.

## The simulator's imports

This family was relaxed in several ways after it had failed.

| Change | Verdict |
|---|---|
| The importers pause while the tightest clusters settle. | Partly a fault of the system. Without the pause, 6 of 6,000 seeds failed. In two, [importers shut out clients](../bugs/importers-shut-out-clients.md), which is now fixed and checked. In four, the cluster did not come to rest. We read two of those: a follower got one entry in a round trip, and could not catch up while its shard was written at that rate. No system could, so the pause stays. |
| `checkPending` counts a piece as one write. | Right, but it checked only a record's first piece. It now checks every piece, and finds an owner that asks for room only before the first. |
| The wait for the imports to end grows by 100 ms for each piece. | The test was wrong, as 45 s can't hold any number of pieces at one a round trip. Both of the first bugs are still found. |
| Importers wait for an answer before they send again. | The test was wrong. The real command waits too. Lost answers, kills and second importers still make copies. This is from reading. |
| Deadlines come from the shard's time. | The test was wrong, as a wall clock that is an hour off gives deadlines that the run never reaches. Records still expire before, during and after their import. This is from reading. |

No seed in CI showed [the second of the first two bugs](../bugs/import-takes-its-own-room.md) once its fix was taken out. One now does.

## Other tests

| Change | Verdict |
|---|---|
| The simulator checks a failed condition's operation and value. | Stricter. In format 9 the value must be exact, and a part's must have been its record's since the write was made. During an upgrade an answer may lack both. The audit of real clusters accepts an answer without a value, but the tests of parts demand one. |
| `random.jsonl` was made anew. | As strict. It has 212 openings where it had 202, with all 240 of the earlier kinds of step and 7 more. No other transcript changed. |
| The owner's log may have the state that failed a part. | The promise itself has changed, as that state is now told. The test still forbids every part's key, and any text in a late image. The test of erasure on real nodes now also seeks that state in the nodes' files. It was gone after 41 to 43 s, of 143 allowed. |
| Three stories of rests are deleted, and one is ported. | The feature is gone. A starved node is no longer held to give way at its first stall. |
| Four planted bugs have new texts, the test of crashes during erasure has moved, and a pack is cached at its third read. | As strict. |
| The script of `dead-photos-keep-their-room` is deleted. | That bug is fixed, and has a test in CI. |
| The script of `fast-time-hides-a-sent-write` tells another story. | Its former story is now a test that passes. |

## The freeze

- The test of old data wrote only after the upgrade was finalized, and so no longer restarted nodes on old and new bytes in format 8. It now does both.
- Five stories of copies and of replicas that are far behind are played only in format 8. We played them once in format 9. There the copy keeps its history too, the sound replica asks for no leave, or the copy never serves. So they do belong to format 8.
- A mark that falls short is 4,096 bytes ahead in format 9, and one byte in format 8. A log's end may be past its padding, where no record lies, so that is as strict.
- **Less is covered in one respect.** Most tests of real processes now run in format 9. So few of them still check that a map of format 8 has no new field, and none restores the oldest backups into format 8.

## The outbox's floors

We read 4bb545ae and 65a47b42 for wrong answers that they might add, and found none. This is from reading, with no new test.

- Both only lower the seq at which a search begins. Every record that the old search could find is above the floor, and the new one finds it too. A further sign ends a write as `EXPIRED`, which claims nothing.
- The libraries only lower floors, and raise new ids. A lower floor widens a search too.
- The lowered search does not look for a doubted write's event. Only the files of 1.1.0 ask for that, and their searches begin at the lowest seq, which is never lowered.
- The price is more writes that end as `EXPIRED` though they were never sent. [One double is still known](../bugs/fast-time-hides-a-sent-write.md).

## Is the early removal beyond mending?

[Its page](../bugs/early-removal-spoils-the-old-disk.md) has two histories that end in the same disks. The argument holds for the three demands as they are stated, if no other node answers.
It does not show that the bug has no fix. The second history needs the rebuild on the gone node, and the bug's script asks only that two sound disks serve. The page's last design would allow that, so the bug rightly stays open.
The second history also harms two of a shard's three disks. So its third demand asks for more than [the guarantees](../../docs/guarantees.md#what-no-replicated-store-can-survive) do.
