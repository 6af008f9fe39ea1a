# An independent review of changed tests and of two rules for disks in doubt

The review compared b328761e with aca921a3 (1.3.0). Its runs were made in the simulator at 9f287e55, and none used real nodes.

## Are the changed tests as strict as before?

| Place | Verdict |
|---|---|
| `sim/check_recovered.go`, `check_followups.go`, `ledger.go` and the other checkers | Yes. The looser rules apply only to parts and locks, such as a gap that may count too many. |
| `sim/disk.go` and `decoded.go` | Yes. Decoded bytes count only after a sync, and format 8 has none. |
| Settling and faults in `sim` | Yes. The lasting death of a node comes after the old story's last check, and the old seeds stay in format 8. |
| The simulator's ported planted bugs | Yes. All 15 that were ported by 9f287e55 were run and caught. Five are now planted with the comparison of terms switched off, since the comparison would hide them. `reboot-excuses-nobody` and the owner's three were only read. |
| `sim/past_test.go` | **Narrower.** `TestLastRealReplicaWithstandsACopysNewMembers` now finds the fork first in all three timings, so the operator's `do-without` no longer happens. The final checks are the same. The old path is left to the planted bugs that switch the comparison off. |
| `sim/lineage_test.go` | Yes, for an intended change: an id of an unrelated cluster now gets `RESTORING`. |
| `audit`, `drill` and the tests of `node` | Yes. The audit's exceptions need a write with parts, and the drill has gained checks. |
| The tests of `store` and `raftlog` | Yes. They run in format 8 as before, and the store's run again in format 9. |
| `longlog/log_test.go` | **Weaker for format 8.** In 8 of the crash test's 12 seeds, one of the two nodes now uses the compact coding after its first restart. Twenty seeds, with that coding from seed 12 on, restore the old runs, and the test now has them. |

## The wait for a node that is listed as gone

Two histories overwrote a confirmed write under `mayHaveMovedUnseen`. Both passed with the wait of 1.3.0 put back.
Both need a catalog that is as old as the disks and lists the shard's new node as gone, while that node is down.
Both also harm more disks than the guarantees allow, since a former member counts until the shard has settled.

1. With five replicas, two disks go back to before a move, and the former member is empty. No refill is involved.
   76a566db fixes this history. With the fix, 500 plain seeds passed, 75 of them with a reboot during a refill.
2. With three replicas, a node whose refill has begun runs on its old disk during a move, and then on its new disk again, while a second disk goes back.
   This history still loses the write, and is listed as [replaced-disk-runs-again](../bugs/replaced-disk-runs-again.md).

## The return of a node that others did without

No wrong history was found in `core/readmit.go`. The new case is a copy of the cluster that did without a voter and then removed it, so that its replica no longer asks again.
Twelve variants of that story passed in three timings each. They varied the new members, whether those were up, down or empty, and whether the copy had been through more terms than a replica remembers.

## Format 9 while the map says 8

Reading found a gate before the terms' message, keepers, predecessors, parts, the stream table, event files and the compact coding.
The simulator's check of packets looks only at the kinds of messages. A temporary check also looked for the three new notes, the flag at the end of a word, and `Spared` and `Readmitted`.
It found none in 150 plain seeds and the fork seeds.

Three changes are live in format 8 by design: the comparison of terms, the answers to an unrelated cluster's ids, and the readiness of a node with stopped shards.
The review read the store's and the logs' gates, but did not compare their files with those of 1.3.0.
