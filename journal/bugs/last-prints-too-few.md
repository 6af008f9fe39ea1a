# last-prints-too-few

**State.** Fixed.

**Found by** an independent test of the Go library's fixes.

**How it showed.** `history --last 20` printed 19 events of a feed that is trimmed as it is written.

**Cause.** The first fix of [last-prints-more](last-prints-more.md) took the end and the events from different reads. No release had this bug.

**Fix.** The verb prints what one call of `Last` gave.

**Cost.** None.

**Test.** None of its own: the second read is gone, and only a race showed it.
