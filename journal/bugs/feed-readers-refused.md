# feed-readers-refused

**State.** Open.

**Found by** an independent test of reads, after 1.0.0.

**How it showed.** A node is said to hold 26,000 waiting reads by default, and more with more --memory. But the owners on one lane hold only 16,384,
whatever the memory, and whichever nodes the readers came by. So with 6,000 readers of one feed at each of three nodes,
further waiting reads of that shard (or of any other on its lane) are refused as OVERLOADED.

**Cause**, by the lines of 1.0.0. a second, undocumented limit. internal/base/limit/limit.go:115 fixes WaitingReads at 16,384 a lane (checked at owner/readers.go:39), and node/node.go:103 scales only CallMemory.
The documented limit is the port's (server/quota.go:120), which does not count forwarded readers; so a small owner may also hold more than its memory allows.

**Fix.** None has been tried yet.

**Test.** `test/known/feed-readers-refused`, which is expected to fail.
