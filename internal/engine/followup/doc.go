// Package followup holds the rules and the formats that make a follow-up apply
// exactly once, and in order, on another shard. Package owner carries them out.
//
// The shard of the write is the source, and that of the follow-up's key the target.
//
//  1. The source logs a follow-up in the same entry as its write, under a number.
//     Numbers rise, and none is below the time of its entry.
//  2. A delivery is the start of what the source has committed for one target, and has
//     not had acknowledged. So no delivery, however late, has a gap before it or in it.
//  3. The target keeps a mark for each source: the last number that it has done. It
//     skips what is at or below the mark, and logs the new mark in the same entry as the effects.
//  4. It acknowledges once that entry has committed. Only then may the source use the
//     follow-up's slot again. A new owner sends whatever it finds in the slots.
//  5. The target first advances its time to the number, and the source to the time of the
//     acknowledgement. So at any one time in both logs, as in a backup, a follow-up of
//     an applied write is queued or done, and no other is either.
//
// Nothing expires, so a target may be away for any time. A restored or recovered shard serves only
// once its time is past all that its last generation could have logged, so its numbers still rise.
//
// Slots, marks and refused follow-ups are private records. To the log, the store, snapshots and
// backups they are heads like any other. The tests of this package check the rules in an exhaustive model.
package followup
