# feed-ends-too-early

**State.** Fixed.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** One write appends a last event to a history and deletes it. The append is acknowledged with position 2,
but a reader whose cursor is after position 1 is told REPLACED, "ended at position 1": that it has missed nothing.
The same holds for a follow-up, and for a delete that leaves the record with no field.

**Cause.** The end of a history was taken from the head as it was before the write.

**Fix.** The evaluator notes a history's length at the `delete`. The simulator's model had the same mistake, and now counts those events.

**Cost.** None.

**Test.** `TestAHistoryEndsAfterWhatItsLastWriteAppended` in `owner`.
