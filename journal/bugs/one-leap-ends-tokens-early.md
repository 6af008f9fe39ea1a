# one-leap-ends-tokens-early

**State.** Open. It costs a token the last seconds of its life.

**Found by** [an independent test](../runs/time-and-strangers.md).

**How it shows.** One node's monotonic clock leaps by 0.9 s, and the other nodes refuse a token 0.4 s before its end. Among twelve nodes, a leap of 3.5 s ended tokens at least 2.9 s early. Leaps of 14 s and of an hour ended none.

**Cause.** A small leap passes for the age of the other nodes' rows. So it raises that node's vote on the wall clocks as it does its `now`, and the mark follows both (`clock/mark.go`). Every node then takes that mark.

**Not built.** The mark could go by the rows as they were sent, as the floor does. It would then lag, so a token that has just been refused could work again on clocks that are set back.

**Test.** `test/known/one-leap-ends-tokens-early` is expected to fail.
