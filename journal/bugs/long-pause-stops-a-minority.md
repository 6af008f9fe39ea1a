# long-pause-stops-a-minority

**State.** Fixed where some client has kept the time. Open where none has. 1.0.0 went on, and took any leap for the truth.

**Found by** the fix of [a shorter pause](paused-pair-never-serves-again.md), of which this is what is left.

**How it showed.** Over half of the nodes are down. The others hold a shard's majority, and are all paused, for more than a thirtieth of the window in sum. They answer `NOT_SERVING` until a majority of nodes is back.
In a cluster of over nine, 2 s were enough. No answer is wrong.

**Cause.** They see the same as a cut-off minority whose clocks have leapt (`mayGoOn` in `engine/clock`).

**Fix.** A client is a witness: it has counted through the pause on its own clock, and nodes that have lost the time have not told it of any leap. So they go on once an id comes whose `seq` is near their time (`Stamped`).
The pause stays in their lead, so nothing is erased or expired by it. A node that takes the time from one of them takes its count of pauses too. Large clusters have the same rule as small ones, now that [five can't prove their time](five-clocks-leap.md).

**What is left.** Reads, and clients that have to ask the time first, get no answer until such an id comes. A library asks first if its last answer is about half an hour old.
Without a witness, a pause and a leap look the same, so whatever `now` the nodes tell is wrong by that much in one of them. A client would stamp its ids with it, and either be shut out or be held up for as long.

**Cost.** If the client's clock has leapt with theirs, their shards' time leaps, and all nodes later follow it, as over a [gap](../wrong-clocks.md) that their clocks deny.

**Test.** `TestLastOwnersArePausedTogether` in `internal/verify/sim`, and `TestOnlyAClientThatCountedThroughALongPauseLetsAFewGoOn` in `internal/engine/clock`. `test/known/long-pause-stops-a-minority` shows the rest, and is expected to fail.
