# An independent test of the stream table and the outboxes

Somebody who wrote none of [the stream table](../stream-table.md) tried to make an outbox double or lose a write, at
65aa639b. That found one bug, [fast-time-hides-a-sent-write](../bugs/fast-time-hides-a-sent-write.md).

## Runs on real nodes

Each run was made once, on a crowded machine.

| Run | Result |
|---|---|
| Forty Go outboxes on lossy links were closed, kept away for longer than outcomes are kept, and opened from backups. Three nodes went from aca921a3 to this program and then to format 9, and were then killed 15 times. Each write had a follow-up. | Of 2,746 writes, none applied twice, and each that was confirmed was stored with its follow-up. Of the 1,023 that were queued in format 8, 89 ended as `EXPIRED` without having applied. Of the 1,723 in format 9, none did. |
| In each of the four languages, the library of aca921a3 and the new one took turns at one file and its backups. One node went through the same upgrade. Other files were left with ids that were lost or unheard. | Each write of the shared file applied once and in order, and none of the others applied twice. A new library's lost write of format 9 applied, also when the old library opened the file. |
| Backups of formats 8 and 9, from after a forced recovery, were restored into format 9, and streams were searched once their outcomes were gone. | The table of format 9 came through. For the backup of format 8, the table claimed no knowledge of earlier ids. |

We did not run full tables on real nodes, nor a forced recovery under load. Only Go's outbox met kills under load.

## Does each test fail without its fix?

We took out the table, its gate, the check of an id's lineage, the fingerprint of a note, each use of a folded row, the
tilde, and the file's time in each library. The tests of real nodes were run without the table, and the simulator caught
its five planted bugs. One edit passed: a follow-up's target could ignore its folded rows.
`TestASearchFindsALostWritesFollowUpOnceItsRowIsFolded` now fails for that edit.

## Are the changed tests as strict as before?

| Change | Verdict |
|---|---|
| The outbox's model, stories and cases, and the owner's tests | As strict in format 8. |
| Three expected failures of outboxes were removed, as they pass in format 9. | Strictness was lost, since all three bugs still show in the default format. They are back. |
| `devtest.Throughout` replaced `require.Never`. | Stricter. |
| An expected failure must show its bug. | Stricter. The five regression tests that moved to `test` check the same. |
| The braided link | As strict. |
| The lost handshake | As strict. The test fails if the handshake does not give way. |
| The list of refused follow-ups | It has the same 15 s, now in virtual time, and a lower bound too. The start of the program is no longer timed. |
| Changes beside a silent node | It now proves that a query was given up before its dial timed out, which the old test did not. It no longer times the whole request. |
| `.ci/run --all` | By reading, it runs every test of the old stages, with 200 kills. The stage `readme` had its limit for a package raised from 10 minutes to 60. With `--all` it is 10 again. |

Seven tests of aca921a3 are gone by name: five of the catalog, in afaf4b17, and two of upgrades, in f21e4320. We did not review those commits.
