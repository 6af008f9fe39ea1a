# pings-swamp-a-slow-node

**State.** Fixed.

**Found by** reading seed 723 of the sweep of load, which missed its p99 beside a slow node.

**How it showed.** When a node fell behind, up to seven in ten of the requests that it read were pings. It needed 3 s to get through them after it had given its shards away. With 900 hub servers, goodput fell to 47% as an overload began.

**Cause.** A client pinged after 200 ms, and again after 240, 320 and 480 ms, in case the ping was lost. A node's notice that requests wait comes after 250 to 350 ms, or later if it is slow. So lateness made work.

**Fix.** On a link that has lost nothing lately, only the first and the last ping are sent. A silent node is given up as soon as before.
Of 16 hard seeds, 13 missed a limit without that and 9 with it. The 900 hub servers' goodput fell to 63%.

**Cost.** If a link's first loss is followed by that of the ping or its pong, the request is resent 0.24 s later than before. If the last ping is lost too, the client connects again.

**Test.** `TestOnlyALossyLinkGetsAllPings`.
