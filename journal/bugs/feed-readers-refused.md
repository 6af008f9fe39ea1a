# feed-readers-refused

**State.** Fixed.

**Found by** an independent test of reads, after 1.0.0.

**How it showed.** A node is said to hold 26,000 waiting reads by default, and more with more --memory. But the owners on one lane hold only 16,384,
whatever the memory, and whichever nodes the readers came by. So with 6,000 readers of one feed at each of three nodes,
further waiting reads of that shard (or of any other on its lane) are refused as OVERLOADED.

**Cause.** The owners had a limit of their own, fixed at 16,384 for each lane. Only the port's limit followed `--memory`.

**Fix.** The owners' limit is the node's, whatever the lanes, and follows its memory: four times the port's, since a read costs its owner far less than a connection does. That is about 105,000 by default.

**Cost.** A node with under 320 MiB holds fewer at its owners than before. An owner does not know a forwarded read's token, so one token can still reach the limit through 26 nodes or more.

**Test.** `TestTheBoundOnWaitingReadsIsTheNodes` in `owner`.
