# python-callback-ends-all-futures

**State.** Fixed.

**Found by** an independent test of the clients. The like in Java was found by reading.

**How it showed.** One callback of a Python future raised `CancelledError`. Later writes applied, but no future of that client ever ended.
In Java, an `Error` in one call to a node, such as a passing lack of memory, left the writes of that call waiting for ever.

**Cause.** Python's futures catch only an `Exception`, so anything else ended the one thread for outcomes. Java's dispatcher caught only a `RuntimeException`, and so never ended the call.

**Fix.** Python logs whatever a callback raises, and goes on to the next one. On the main thread it still passes it on, as it may be a signal's. Java counts an `Error` as silence.

**Cost.** None.

**Test.** `testdata/futures.py` and `Futures.java` in the conformance suite.
