# Giving way at the first stall

The fleet's p99 was 60 ms, and the tail came from whichever machine its host was starving. From format 9 on, a node of a large cluster gives its shards away after one stall that its peers did not share.
