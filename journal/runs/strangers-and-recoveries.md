# An independent test of strangers, recoveries and the upgrade from 1.3.0

The tester wrote none of the code. All runs used real programs on one machine, in format 8 and with the draft of format 9, unless a row says otherwise.

## What it found

- [new-client-asks-only-five-addresses](../bugs/new-client-asks-only-five-addresses.md), which is fixed.
- [guard-forgets-a-moved-disk](../bugs/guard-forgets-a-moved-disk.md), which is open. It was shown in format 8.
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

## Changes to existing tests

| Change | Verdict |
|---|---|
| The simulator's recovery asks the witnesses (`sim/recover.go`) | As strict. It follows the command, and the checks are unchanged. |
| `test/recover_test.go` gives `--old-machines-off`, and uses `devtest.Throughout` | As strict. |
| The rolling upgrade runs against the real 1.3.0 | Stricter. Every assertion is kept. |
| The drill's prober sends batches and stale reads in an upgrade too | Stricter. |
| `TestPagesForOneMachine` and `TestRepairPages` replaced `TestBackupPage` | Three cases were lost: a clean exit of `backup --follow`, a restore from a place that holds a single and a continuous backup, and a recovery of that restored cluster of four without `--old-machines-off`. `TestBackupPage` is back with them. |
