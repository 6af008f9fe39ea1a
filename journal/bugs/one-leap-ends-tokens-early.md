# one-leap-ends-tokens-early

**State.** Fixed.

**Found by** [an independent test](../runs/time-and-strangers.md).

**How it shows.** One node's monotonic clock leaps by 0.9 s, and the other nodes refuse a token 0.4 s before its end. Among twelve nodes, a leap of 3.5 s ended tokens at least 2.9 s early. Leaps of 14 s and of an hour ended none.

**Cause.** A small leap passes for the age of the other nodes' rows. So it raises that node's vote on the wall clocks as it does its `now`, and the mark follows both (`clock/mark.go`). Every node then takes that mark.

**Fix.** The mark follows the floor, which rests on the rows as they were sent.

**Cost.** It lags by the age of those: a heartbeat or so, and seconds in an overload. While most wall clocks are set back, a token lasts that much longer.
The node that leapt can't tell that from a pause until the next rows come, so it alone may refuse such a token until then.

**Test.** `TestOneSmallLeapEndsNoTokenEarly` in `internal/verify/sim`.
