# go-second-retry-loses-its-place

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** After a restart, the retry of a write with a part timed out and was made again. A new write to the part's record then passed it, in 11 of 15 restarts.

**Cause.** "Earlier" went by the number of a call, and the second retry had a new one.

**Fix.** A write has [a position](../order-of-calls.md) apart from its call, and a retry inherits it.

**Cost.** A call is 24 bytes larger.

**Test.** `TestASecondRetryKeepsItsPlace` in `client`. The [random test of order](../order-of-calls.md) finds it too.
