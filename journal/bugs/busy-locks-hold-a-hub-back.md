# busy-locks-hold-a-hub-back

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** With no fault, a hub's 1,000 plain writes a second to four busy parts of one shard fell 10 s behind.

**Cause.** One client's writes go in order, so they met each lock in turn, as [a delivery did](busy-locks-starve-follow-ups.md).

**Fix.** While a write waits for a lock, younger writes take no lock on the records of its client's held writes.

**Cost.** Those writes wait for about one more lock's life.

**Test.** `TestAClientsWritesInOrderWaitForOneLockOnEachOfTheirRecords` in `owner`.
