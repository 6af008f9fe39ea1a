# slow-heir-puts-off-deadlines

**State.** Open. Records are only late, by one message's time on the way.

**Found by** an independent record of requests, with [slow-link-puts-off-deadlines](slow-link-puts-off-deadlines.md).

**Cause.** A new owner on a slow link gets the last entry late. [The votes say how old that is](laggard-puts-off-deadlines.md), but they come just as late, and their time on the way is lost.

**Also seen** in an independent check of 1.4.0, where syncs of 0.7 s during moves of shards put deadlines off by 1.16 s.

**Built, and undone.** In format 7 a vote also said at what cluster time it was sent, and the receiver counted from then, for 4 s at most. That [erased records early](dated-vote-erases-early.md), which is worse.

**Test.** `test/known/slow-heir-puts-off-deadlines` is expected to fail. It is that fix's test, with the same limit.
