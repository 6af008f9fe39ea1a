# go-newest-zero-gives-one

**State.** Fixed.

**Found by** an independent test of the clients, after the first fixes to 1.0.0.

**How it showed.** Go's `Last` and `ConsumeLast` gave an old event when they were asked for none.

**Cause.** The count was raised to 1, since 0 means something else in a request.

**Fix.** That one event is read, for its error or its cursor, and dropped.

**Cost.** None.

**Test.** `TestNoneOfTheNewestEventsIsNone` in `test`.
