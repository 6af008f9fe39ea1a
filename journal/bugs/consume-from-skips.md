# consume-from-skips

**State.** Fixed.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** Consumer.Next "fails with ErrLostPlace rather than skip an event, or go on in another history". A consumer from
ConsumeFrom that has caught up gets no cursor until its first wait of 2 s ends. If the history is deleted or expires in
that wait, the owner, which had seen the old history for this very read, serves it afresh, and gives it a cursor
of no history, at the old position. The first ten events of the next history, however much later, are then skipped.

**Cause.** A read with `cursor=new` waited before it had a cursor. When its history was deleted it was served afresh, and left with one that fits any later history.

**Fix.** If the history has events, such a read is given its cursor at once, and waits with that. The port and the library ask again, as after any empty page.
The simulator's check that no read is given up early now excuses exactly this case.

**Cost.** One more round trip when a consumer starts.

**Test.** `TestAReaderWaitsOnlyWithACursorOfItsHistory` in `owner`.
