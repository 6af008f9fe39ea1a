# one-token-stops-changes

**State.** Fixed.

**Found by** an independent test of tokens' limits.

**How it showed.** A narrow token asked for pages of changes on one gRPC connection to each node, and read none. Every other consumer got only `OVERLOADED`.

**Cause.** All consumers borrow from one count, with no share for a name, and a page stays on loan until it is read.

**Fix.** By [the one rule](../fair-shares.md). Pages are lent to names, and one that is refused its due ends the largest requests of the name that holds most. Queries carry their name to other nodes, and names take turns at them and at the rests that pay for them.
A query that waits too long for its turn is told so. It used to time out, and its node was then passed over for all consumers.

The other name's consumer now has each change within 22 ms. Beside 500 waiting consumers of one token at each node, its median lag fell from 0.58 to 0.19 and 0.31 s in two runs.

**Cost.** A consumer whose name holds most of a full memory may see a broken request, and asks again with its cursor.

**Test.** `TestUnreadPagesOfChangesLeaveRoomForAnotherName` and `TestAQueryIsChargedToItsNameAtAnotherNode` in `node`, and `TestARecalledRequestEndsThoughItsClientReadsNothing` in `server`.
