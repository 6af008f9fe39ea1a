# orphan-lock-outlasts-failover

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** After a crash, a plain write waited 1.1 to 1.6 s for a lock that nobody wanted any more, and after a pause 2.2 to 2.7 s. The promises are 0.5 s and 2 s.

**Cause.** A shard asked about a lock only once it was a second old, and a new owner began that second again.

**Fix.** A new owner asks at once about each lock that it finds. Any owner asks at once when its node hears that a lock's home has a new term. The waits were then 0.08 s and 1.03 s.

**Cost.** One question for each such lock.

**Test.** `TestANewOwnerAsksAtOnceAboutEachLock` and `TestALockIsAskedAboutWhenItsHomeHasANewOwner` in `owner`.
