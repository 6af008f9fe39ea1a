# An independent test of strangers, recoveries and the upgrade from 1.3.0

The tester wrote none of the code. All runs used real programs on one machine, in format 8 and with the draft of format 9, unless a row says otherwise.

## What it found

- [new-client-asks-only-five-addresses](../bugs/new-client-asks-only-five-addresses.md), which is fixed.
- [guard-forgets-a-moved-disk](../bugs/guard-forgets-a-moved-disk.md), which has since been fixed in part. It was shown in format 8.
- What is left of [stranger-refuses-for-good](../bugs/stranger-refuses-for-good.md) shows after two restores in format 8, and not in format 9.

## What held

| What was tried | Result |
|---|---|
| A recorded load over all protocols on five nodes for 90 s, with kills, pauses, cuts and moves | No promise was broken in 336,620 lines of record in format 8, or in 335,436 in format 9. |
| Under 48 writers, an owner logs writes that never commit. The other replicas cancel them, go on, and lose their disks. Four nodes and 16 shards are then recovered. | Nothing doubled, no write that was acknowledged before the fault or after the recovery was lost, and no look-up was wrong. Format 8 kept 11 refused writes, and listed them all. Format 9 kept none. |
| The same, while two of the four nodes run 1.3.0 | As in format 8, with 12 refused writes kept and listed. |
| The same on five nodes that 1.3.0 founded, after a rolling upgrade and `upgrade finalize` | As in format 9. |
| All four libraries reach both a recovered cluster and its old machines. After one read, only the old machines answer. | The old machines served no read, list or write, and took nothing from an outbox. Each client went on when the recovered side returned. |
| A Python outbox, of this version or of 1.3.0, moves to an unrelated cluster | Writes that had no id applied once. One whose answer was lost ended as expired after the window, and was not issued again. |
| Three nodes go from 1.3.0 to this program, back, forward again, and finalize, while `backup --follow` and `changes` of 1.3.0 run on | All 11 writes were in the changes and in a restore. 1.3.0 refuses a backup of format 9 with a clear error. The upgrade's drill and its two tests passed too. |
| The conformance suite with this TypeScript library, on nodes of 1.3.0 | All 135 cases passed. The other libraries were not run. |
| The conformance suite of 1.3.0 with its Go and Python libraries, on these nodes in format 8 | All passed but two cases in Python, which the next paragraph explains. The run hit our own limit of nine minutes, and its last 24 cases were run separately. |

The two cases are `another-cluster` and `restored-cluster-loses-an-address`. They move a running client to an unrelated cluster, and expect its next write to apply.
That write has the old cluster's lineage, so it now gets `UNKNOWN` until its window ends. This is the price of [stranger-refuses-for-good](../bugs/stranger-refuses-for-good.md), and the changelog now says that it is not only for outboxes.

## Changes to existing tests

| Change | Verdict |
|---|---|
| The simulator's recovery asks the witnesses (`sim/recover.go`) | As strict. It follows the command, and the checks are unchanged. |
| `test/recover_test.go` gives `--old-machines-off`, and uses `devtest.Throughout` | As strict. |
| The rolling upgrade runs against the real 1.3.0 | Stricter. Every assertion is kept. |
| The two conformance cases above now move to a restored cluster | Right, since the old expectation was the bug. |
| The drill's prober sends batches and stale reads in an upgrade too | Stricter. |
| `TestPagesForOneMachine` and `TestRepairPages` replaced `TestBackupPage` | Three cases were lost: a clean exit of `backup --follow`, a restore from a place that holds a single and a continuous backup, and a recovery of that restored cluster of four without `--old-machines-off`. `TestBackupPage` is back with them. |
