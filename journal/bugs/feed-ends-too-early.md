# feed-ends-too-early

**State.** Open.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** One write appends a last event to a history and deletes it. The append is acknowledged with position 2,
but a reader whose cursor is after position 1 is told REPLACED, "ended at position 1": that it has missed nothing.
The same holds for a follow-up, and for a delete that leaves the record with no field.

**Cause**, by the lines of 1.0.0. internal/model/record/history.go:73-79 (`Ended`) takes the length from the head as it was BEFORE the write;
evaluate.go:169-174 (`delete`) forgets the length that the write had reached. Called from owner/history_end.go:25, via owner/heads.go:140.

**Fix.** None has been tried yet.

**Test.** `test/known/feed-ends-too-early`, which is expected to fail.
