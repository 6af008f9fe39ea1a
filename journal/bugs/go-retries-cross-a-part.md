# go-retries-cross-a-part

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** With no fault, a Go program took two ids from `NewID` and gave both writes to `RetryAsync`. The first had a bag as a part, and the second had that bag as its key. The second applied first in 20 of 20 pairs.

**Cause.** A write waited for one of another shard only at the moment when it got its id, and a retry has its id already.

**Fix.** Every copy of every write waits for the earlier writes that it could cross, by [one position for each write](../order-of-calls.md). That includes the retries of another program's ids. In all four libraries, a call that takes an id ahead now waits for earlier writes that have none.

**Cost.** Retries that share a shard through a part go in turn, as new writes do. A program that mixes ids taken ahead with other writes waits for its id while one of those cannot be sent, also in another shard.

**Test.** `TestRetriesDoNotCrossAPart` and `TestAnIDThatIsTakenAheadFollowsEarlierWrites` in `client`. The [random test of order](../order-of-calls.md) finds it too.
