# A failed condition's value, and a history read backwards

Two small additions to the API each had one hard case. [The manual](../docs/clients/writing.md#conditions) says what users see.

## The value that failed a condition

A program that was refused could learn why only from the English of `reason`, or by reading the record again, which may have changed.
For a [part](atomic-writes.md), the reason had no value at all. The answer now has `failedOp` and `current`.

`current` is the field as it was stored, and not as the write's earlier operations had left it. The write did nothing, so only the stored value has ever existed.

Every retry must get the same answer, so the value belongs in the completion record. For the write's own record that is simple, as the reason had the value already.
A part's record is in another shard. Backups take an erased record's text out of the outcomes *of its own shard*, and the home never hears of that erasure.

| Option for a part | Verdict |
|---|---|
| Give only numbers, and no states | Rejected. "Who has this bag?" is the main use. |
| Give the state in the first answer only | Rejected. A retry would differ, and an outbox often sees only a retry or a look-up. |
| Read the part's record again at each retry | Rejected. The value would change, and might no longer fail the condition. |
| Keep the state in the part's shard, under the write's id | Not built. Each "no" would log a record, and each retry would need the other shard to be up. |
| **Keep it at the home, and take it out of every image once the window or half an hour has passed** | Chosen. |

The chosen rule needs no news of erasures. On the nodes' disks, the outcome is at most seconds younger than the vote, which is older than any erasure of that state, and `erase-within` already outlasts the outcomes.
In a backup, the state has the half hour that the manual already allows. The price is that a look-up in a restored cluster may lack a part's state, though the record was never erased. Totals stay, as a part's results do.

A token sees the value where it could see the results. One weakness is shared with those: a retry's parts are matched with the original's only by the 64-bit fingerprint.
So a holder of the same name with a narrower token, who contrives a collision for a known id, gets the parts' totals, and now a failed state.

The fields are written only in format 9. A node of 1.3.0 would take them for part of the outcome's private label, and would not take them out for a token or a backup.
Python's outbox keeps them beside a row's outcome and not in it, since 1.3.0 refuses an outcome with a field that it does not know.

## A history read backwards

`order=newest` gives pages from the newest event back. `from` and `next` keep their meaning as the first position of a page.

- **The store reads only forwards, and stops at 512 KiB.** A page that fills would so lack its newest events. `state.PageEvents` then asks again for fewer, at least halving the count.
  That takes at most ten reads, and one for any page that is not full. A backward reader in the store would have touched both of its layouts of events.
- **The last page has no cursor,** as nothing can follow it and position 0 means "the newest". The HTTP libraries tell an empty page from a gateway's `{}` by its cursor, so a page in this order has `now`, as a stale one does.
- **No node can ignore the order.** A node of 1.3.0 refuses a field or a parameter that it does not know. A new node refuses the order until format 9 is in use, because the shard's owner might be old.

## How it is tested

The simulator's ledger works out `failedOp` and `current` for itself. It demands both in format 9 and forbids them in format 8, and a part's value must be one that its record has had since the write was made.
Some of its reads of feeds go backwards in format 9. The audit's search must place each failed write where its record had the value that it was told.
On real processes, the tests in `test/parts_test.go` and `test/history_order_test.go` check both features while nodes are killed and paused, and `test/backup_erased_test.go` searches a backup for a part's state.
The conformance cases `failed-condition`, `history-newest-first`, `old-format-tells-no-value` and `old-format-refuses-an-order` cover the four libraries, and the last two also run on nodes of 1.3.0.
