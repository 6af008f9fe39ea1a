// Package followup holds the rules and the formats that make a follow-up apply
// exactly once, and in order, on another shard. Package owner carries them out.
//
// The shard of the write is the source, and that of the follow-up's key the target.
//
//  1. The source logs a follow-up in the same entry as its write, under a number and its term.
//     Numbers rise, and none is below the time of its entry.
//  2. The target keeps a mark for each source, which sums up all that it has done (mark.go).
//     It logs the new mark in the same entry as the effects, and answers with it once that has committed.
//  3. A delivery is the start of what the source has committed for one target, and has not had
//     acknowledged. It names the mark that it follows. The target does only what follows its own.
//  4. Only an acknowledged follow-up's slot may be used again, and the source then logs a receipt of the
//     mark. A new owner sends whatever it finds in the slots beyond the receipt.
//  5. The target first advances its time to the number, and the source to the time of the
//     acknowledgement. So at any one time in both logs, as in a backup, a follow-up of
//     an applied write is queued or done, and no other is either.
//
// Nothing expires, so a target may be away for any time. A restored or recovered shard serves only
// once its time is past all that its last generation could have logged, so its numbers still rise.
//
// A forced recovery loses the end of one shard's log, and may keep entries that never committed. Then:
//
//  6. A target whose mark is below the one that a delivery follows has lost follow-ups.
//     It lists the gap, and takes that mark for its own, in one entry.
//  7. A source that is answered with a mark which its own follow-ups do not lead to has lost writes (reconcile.go).
//     It lists as in doubt what it has queued and cannot tell the fate of. It then lists the gap, takes that mark for
//     its own, and sends nothing more until that has committed. It ignores a mark of a later term than its own.
//  8. A target takes no delivery from an earlier generation of its source. Every node knows of a new one before that is founded.
//  9. A target notes the id of each follow-up, so a source can tell an outbox that one has outlived its write (owner/orphans.go).
//
// Slots, marks, receipts and the list are private records. To the log, the store, snapshots and
// backups they are heads like any other. The tests of this package check the rules in an exhaustive model.
package followup
