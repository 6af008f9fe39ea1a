# python-full-queue-stops-plain-writes

**State.** Fixed.

**Found by** an independent test of the fix for [kinds-of-write-pass-each-other](kinds-of-write-pass-each-other.md), before any release had it.

**How it showed.** Asynchronous writes to a dead shard filled a Python client's queue, and one more was made for a sound shard. Each plain write to that shard then ended as not sent.

**Cause.** The plain write waited for the asynchronous one, which the sender did not take while it held 10,000.

**Fix.** Beyond that bound, the sender takes the writes that a plain call waits for. Java and TypeScript have no such bound.

**Cost.** While the queue is full and a plain call is out, each step looks through the writes that wait.

**Test.** `testdata/full_queue.py` in the conformance suite.
