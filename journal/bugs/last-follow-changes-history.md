# last-follow-changes-history

**State.** Fixed.

**Found by** an independent test of the second round of fixes to the Go library.

**How it showed.** `history --last 200 --follow` printed into a slow pipe while its feed was replaced, and went on at event 201 of the new one in silence.

**Cause.** The fix of [last-prints-too-few](last-prints-too-few.md) printed what `Last` gave, which has no cursor, and went on by position. No release had this bug.

**Fix.** It follows by `ConsumeLast`, whose first read has the cursor.

**Cost.** One more method.

**Test.** `cmd/waybill/testdata/script/truth.txtar`.
