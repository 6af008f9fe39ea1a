# overload-loses-goodput

**State.** Open.

**Found by** audits on real machines, before 1.0.0.

**How it showed.** With clients that resend on a timer, in a long overload, on starved nodes, or after a fault at 90% of capacity, goodput dips to between 52 and 79% of capacity, and writes wait longer than they should.

**Cause.** Several.

**Fix.** None has been tried since 1.0.0. [The journal on load](../load.md#what-is-still-missed) has what was tried before.

**Test.** `test/known/overload-loses-goodput`, which is expected to fail.
