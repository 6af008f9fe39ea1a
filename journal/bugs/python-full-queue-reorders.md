# python-full-queue-reorders

**State.** Fixed.

**Found by** an independent test of the clients. The like in Java and TypeScript was found by reading.

**How it showed.** Python's threads that waited in `write_async` for room had their writes to one key applied out of the order of the calls.
In Java, an interrupt ended such a write as not sent while later ones to its key went on. In TypeScript, some of many callers of `room()` got `QueueFull` all the same.

**Cause.** A write had no place in the order until its wait was over, and Python's condition is no queue. TypeScript let all who waited in at once, however little room there was.

**Fix.** A write is queued first, and its call then waits. In Java an interrupt ends only that wait. TypeScript's callers get room one after the other.

**Cost.** A write whose call is interrupted in the wait now goes on.

**Test.** `testdata/futures.py`, `Futures.java` and `promises.mjs` in the conformance suite.
