# busy-locks-starve-follow-ups

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** With no fault, four busy parts of one shard let through 140 follow-ups a second of 1,000, until the source's queue was full.

**Cause.** A delivery stopped at each locked record, and the record that it had just passed was locked again at once.

**Fix.** While a delivery waits, younger writes take no lock on any of its records. See [the journal](../locks-by-evidence.md#follow-ups-and-locks).

**Cost.** Those writes wait for about one more lock's life.

**Test.** `TestADeliveryWaitsForOneLockOnEachOfItsRecords` in `owner`.
