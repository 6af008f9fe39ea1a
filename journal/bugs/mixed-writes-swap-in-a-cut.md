# mixed-writes-swap-in-a-cut

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** A client made a plain write, and then an asynchronous one to another shard, while one node's clock was being slewed. A backup's cut had the second without the first.

**Cause.** Plain and asynchronous ids came from two clocks, of which each heard only its own answers. Python passed the time on in one direction, and Java and TypeScript in neither.

**Fix.** Every answer raises the client's highest time, and the machine of a batcher or an outbox takes that before each step.

**Cost.** None.

**Test.** The cases `plain-time-reaches-async` and `async-time-reaches-plain`.
