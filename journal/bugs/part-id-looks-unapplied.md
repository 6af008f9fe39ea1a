# part-id-looks-unapplied

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** The changes showed a part under its own key and its write's id. A look-up or a cancel with those answered `NOT_APPLIED`.

**Cause.** A part or a follow-up left [a note of its id](follow-up-id-looks-unapplied.md) only if it had events.

**Fix.** Each leaves that note, so both requests get `ID_REUSED`, with a reason which says that the write applied.

**Cost.** About 40 bytes for each part or follow-up without events, for as long as outcomes are kept. Those that 1.4.0 applied have no note.

**Test.** `TestAPartsIDIsNotCalledUnappliedUnderItsKey` and `TestAFollowUpsIDIsNotCalledUnappliedUnderItsKey` in `owner`.
