# write-passes-a-future-id

**State.** Fixed.

**Found by** reading [future-id-holds-up-its-shard](future-id-holds-up-its-shard.md).

**How it showed.** In Java, Python and TypeScript, a write ended as unknown with an id from the future, and a later one to its key applied. The first was still open.
Retried from another process once its time had come, as the documents advise, it would apply after the second. No release had this bug.

**Cause.** The fix of [a start on slow clocks](cold-start-on-slow-clocks.md) let the later write go although the cancel of the first was refused.

**Fix.** The later write ends as not sent, as in Go.

**Cost.** That client can't write to that key until the id's time. A program that gives the first write up, and will never retry it, can make a new client.

**Test.** The conformance case `time-steps-back`.
