# Giving way at the first stall

The fleet's p99 was 60 ms, and the tail came from whichever machine its host was starving. From format 9 on, a node of a large cluster gives its shards away after one stall that its peers did not share.

## The question for real machines

**Does a first stall foretell seconds of starvation?** If most stalls come alone, each rest costs two transfers of every shard and avoids nothing. Only real hosts can tell, because the rig's spells are our own invention.

The smallest cluster that answers is 30 machines of two cores, with 500 shards, 900 hub servers and 62,500 writes a second. Each node then has the fleet's rate and its 17 shards.
A special build lets nodes rest only in every other phase of 40 s, so both ways meet the same hosts. Beside each node a program that only sleeps records the machine's stalls. [The fleet's README](../bench/fleet/README.md#what-a-first-stall-foretells) has the commands.

The change stays if the phases with it have at most half as many writes over 50 ms. If they have more than the others, `mayRest` in `core/rest.go` should go, with `liveness/stall.go`.
