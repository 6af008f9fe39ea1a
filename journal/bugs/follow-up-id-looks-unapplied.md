# follow-up-id-looks-unapplied

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** A write to a parcel has a follow-up that appends to a driver's ledger. Somebody opens the driver, and looks up the id beside the event, under the driver's key.
The answer is `NOT_APPLIED`, while the $40 stand in that record. The same held for a cancel, and for the ids in `waybill refused list`.

**Cause.** A follow-up shows its write's id, but left no record of it in its own shard. A look-up there took no record to mean that the write never applied.

**Fix.** A follow-up from another shard leaves a note of its id, if it has events or is refused (`owner/notes.go`). A look-up or a cancel that finds no record asks for that, and then answers
`ID_REUSED`, with a reason which says that the write applied. It does not say `APPLIED`, since that promises the write's results, which only the write's shard has.
Putting the write's key into each event would have cost bytes for ever, and left the wrong answer for whoever still asked the obvious way.

**Cost.** About 40 bytes for each such follow-up, for as long as outcomes are kept. In a shard that has had to do with follow-ups, one more read of the store for such a look-up or cancel.
Follow-ups that 1.0.0 delivered have no note, so the wrong answer remains for them until their outcomes are no longer kept.

**Test.** `TestAFollowUpsIDIsNotCalledUnappliedUnderItsKey` in `owner`. The simulator checks that each such follow-up has its note in the same entry, and has two planted bugs for that. Its clients make no such look-up.
