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
| That script tells a third story, of a file of 1.3.0. The tests of the owner's note on a fast floor are replaced, and the transcripts were made anew. | The second story is a test too, and the note is gone. The owner's tests now play the outbox's look-up of its floor before the search. The earlier stories of floors have the same results. |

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

## The last changes to the engine and the store

A second independent check read these after the freeze. **No wrong answer, lost data, race or lasting stop was found.** All of this is from reading, with no new test.

| Change | Verdict |
|---|---|
| Rests are taken out (18f41f83) | Sound. The three deleted stories tested only rules of rests. The comment on `Core.Slow` still speaks of rests. |
| The story of the news of owners is ported | As strict about the news. It dropped the assertion that the node is not called slow, which was true only of a rest. **It also dropped the assertion that the shards come back, which it need not have.** No story in `starved_test.go` checks that now. `return_test.go` and `peak_test.go` check it for a node that was away. |
| A starved hot owner gives way (09b9a75b) | Sound. It can only cause a transfer, and every case of the old test is kept. The simulated network takes a fixed share whatever the load. So only one case of `TestWhoIsAnOutlier` and the fleet's samples say that a hot owner's own packets don't make it give way. |
| Inherited pointers (`store/inherit.go`) | Sound. A note is taken under the lock that swaps tapes, and only if no tape has the record. A record with cuts inherits nothing, and no slot is used twice. Markings count a repeated pointer once, so none hides an erased event from the purge. |
| Early merges (`store/gather.go`), and merges that wait | They only choose when to merge. An early merge takes the newest neighbours of one cell, and none that another chore has or wants. |
| Garbage is weighed and estimated by samples | Sound. An estimate only says when to sweep. Each sweep still walks the tree, and only an exact count or a sweep calls a file clean. |
| Reused memory: loads of heads, probes, a snapshot's frames, the long log's spots and the tables' hashes | Sound. We followed each buffer to its last user, and all who keep its bytes copy them first. |
| Tables share a sieve | Sound. All of a table's hashes are in the sieve before the table can be read. |
| Agendas know keys by their hashes | Two keys with one hash of 64 bits could put off an unasked expiry until the next search. No answer depends on an agenda. |
| The heap's reserve, the bound on reads of heads, and the pace of checkpoints | No lasting stop. The node admits calls again when the late checkpoint ends, and that waits for no call. The deleted case of `schedule_test.go` tested a deleted rule. |
| Catching up is slower while processors are short (3fa6c95f) | Sound. But long rounds now also slow a replay, so [the late return of a region](../bugs/reboot-without-a-region-sinks-the-rate.md#on-one-machine) can meet more nodes. On one overloaded owner we measured no difference. |
| The quicker scrub, the encoder's prefetches and its holes for imports | Sound. |
| Imports may fill a quarter of the queue (`admission/allowance.go`) | Sound. A refused piece is sent again, and the shard's mark keeps it from being done twice. While clients alone fill that quarter, an import makes no progress on that node, as is meant. |
| A silent address is asked last (db93e852) | Sound. Every address is still asked, and callers get the index of the one that answered. |

We did not review the changes to disks' identities (43de604f), or to failed values and the order of histories (93ff4880).

## The last fix and two tests

A third independent check covered these. No real node was run.

| Change | Verdict |
|---|---|
| A copy has a record that is locked past its deadline (5df70c8c) | Sound. The locks are read from the same pinned state as the records, and a scan inside a scan has cursors of its own. A vote erases an expired record before it takes a lock, so a record that a copy leaves out cannot take a part later. The new story fails without the fix. |
| The checker allows such a record in a copy | As strict for a record without a lock. A build that copies every expired record failed 3 of 200 seeds. It is stricter about a missing record, whose next change must now be its erasure. A restore or a recovery fills a new ledger with entries of index 0, so a lock that it inherits counts until it is freed, and one that had ended never counts. If a lock is released with no part, a copy may have the record or lack it. |
| The story of the news of owners | It asserts again that the node gets all its shards back, and fails if a node stays slow for ever. The limit was 5 s, which only rests could meet. It is now `timeout.Rest` and a few seconds. Under the story's load the shards were back after 120 s, which took 70 s to simulate. So the story cuts its load to a fiftieth, and they are back after 13 s. |
| The recorder on the schema of 1.3.0 ignores unknown fields | The test was wrong, as that schema leaves `Answer` open, and the checks of the known fields are unchanged. **But a program that followed the manual of 1.3.0 could break.** No page told clients to expect new fields, and protobuf's JSON parsers refuse them by default. The schema also lists the causes as a closed set, without `LOCKED`, though the manual says to retry on any other cause. The changelog and the upgrade page now name both fields and causes. |

We ran 3,620 fresh seeds with parts and consumers, each family from 7,000,000 past its first seed.

| Family | First seed | Seeds | Failed |
|---|---|---|---|
| Busy consumers | 8507500000007000000 | 620 | 0 |
| Busy consumers during an upgrade | 8512500000007000000 | 600 | 1 |
| Expiry | 1007500000007000000 | 600 | 0 |
| Follow-ups | 5007500000007000000 | 600 | 0 |
| Restores | 9107500000007000000 | 600 | 0 |
| Recoveries | 9207500000007000000 | 600 | 0 |

The one failure is [a bug of the long log](../bugs/copy-aged-by-a-pause.md), which the fix did not cause. The seeds committed 245 parts after their records' deadlines, but we did not count how many of those met a copy.

## An import's deadline after an outage

`TestAnImportFinishesAHistoryThatItHadBegun` failed once under the race detector, where its restart of all nodes took seconds. The test demanded the imported deadline unchanged, but [an outage puts deadlines off](../../docs/clients/retention.md#how-late-a-record-can-expire).
The failed run did not print the difference. With 4 s added to the restart the test failed in the same line, and only `expiresAt` differed, by 4.3 s.
The test now demands the exact deadline before the outage, and afterwards one that is later by no more than the time that has passed. Everything else in the export must still be equal.
An independent review agreed that the test was wrong, and asked for that bound. The review also noted that the failed run cannot show that its events were whole, so the test now prints what differs.

### The same in a second test

`TestAnImportOutlastsKillsUnderLoad` failed the first whole run of the release's checks, again under the race detector and again without printing the difference. Two of its nodes had logged that they were cut off.
A copy that prints the difference then ran six times on starved cores, and once with two nodes paused for 3 s. Five of the seven failed, and two had no result within their time. In all five, only deadlines differed: they were 1 to 31 s later.
So the first failure's cause is an inference.

The export must now equal the file but for each deadline, which may be later by the time that has passed. An independent review agreed that the test was wrong, and found that bound too loose by itself.
So both tests now also read each record's creation from the changes, and demand that it came once and with the file's very deadline.

## A restart that outlasts the lease

`TestRecoveryLeavesOutWhatAWitnessKnowsToBeOverwritten` failed once under the race detector. Its two followers stood still for about 10.5 s, which is over the cluster lease of 10 s, and so waited for their dead owner, as the manual says they may.
The test now has a window of 6 minutes, and so a lease of 24 s. Its faults and assertions are the same. With 9 s added before the restart, the old test's followers wait and the new test passes. With 5 s added, both pass.
An independent review agreed that the test was wrong, and that the new one is as strict. It also had the guarantees name this wait.

## The tests of the last day

An independent test read every change to an existing test since 772891a8, and two older ones that nobody had checked again. One bound was too loose, and is now tighter.

| Change | Verdict |
|---|---|
| The starved node gets its shards back within `timeout.Rest` | **Too loose.** The manual says about 10 s, unless the node was slow only under load. The story's peers are idle by then, and the shards are back after 13 s. With the rule for idle peers deleted, the story and the tests of `liveness` still passed. The bound is now 24 s, and the story fails without that rule. No story waits out a rest under load. |
| The import's deadline may be later by the time that has passed | Sound, and stricter than the manual's 5 minutes. In ten runs the deadline did not move, and the bound was 1.0 to 2.5 s. With 4 s added to the outage it moved by 4.1 to 4.2 s in six runs, and the bound was at least 0.7 s above that. |
| The owner's tests of floors are replaced | As strict about doubles, and they have more orders of disasters. The two deleted tests were of the deleted note. Their recoveries now change only the map, so only the test on real nodes has a recovered shard. They missed [two stories that expired a backlog](outbox-floors.md), which now have tests. |
| The model's owner follows the new rule, and then its fix. The transcripts were made anew. | The model's checker is unchanged, and it has three more mixes. It puts no bound on unsent writes that end as `EXPIRED`. |
| The test of floors on real nodes asks for `keptFrom` first | As strict. It has a second recovery, and still demands the sent write's position, and none for the other stream. |
| The script of `fast-time-hides-a-sent-write` tells of a file of 1.3.0 | Its former story is now a test that passes. |
| `TestUpgradeGoesOnWithoutADeadNode` expects another text | As strict. A request without a protocol must still get status 400 on all four paths, and the text now names both sides. The test of handshakes still offers the protocol of 1.0.0. |
| The tests of sweeps, of `backup verify`, of buckets and of pages in JSON | As strict. Their helpers or signatures changed, and they have new cases. |
| A hot owner that is full is no outlier | A new case. All earlier cases and stories are kept. |

At a peak, dead event files now wait to share a sweep. An overdue file is still swept whatever its share of garbage.
We ran [`erasure.py`](imports-and-outboxes/erasure.py) once on a build that always takes itself to be at a peak. All seven texts were in the nodes' files before, and none was after `erase-within` and the script's margin of 10 s. That run had no real load.

### The corrections to the last check's checker

The last check of the promises corrected its new checker six times. We read each against the manual and the failed records. All six stand, and none can hide a double or a wrong total.

| The checker now allows | Verdict |
|---|---|
| A write that a recovery lists as in doubt may be at another position than its client was told. | Right. The manual says that the survivor's effect is kept. |
| An outbox may take any time to empty, if it gives a result every 30 s. | Right. No rate is promised, and a missing result still fails. |
| A write outside its token is settled by a cancel with `fateSuffices`. | It follows the manual, but Go's `Cancel` cannot send that. The checker also takes a cancel that is too late as settled, with no look-up. |
| A file that is put back may send a write again that a restore undid, whichever of its answers shows that. | Right. The rule would be tighter if it asked that this answer came from such a file. |
| Such a file may end that write as `SUPERSEDED`. | The answer is true, and the checker demands that the write is absent. The manual did not name this result. |
| A read need not show a part that a recovery lost and `refused list` shows. | Right, and it needs both conditions. |
