# full-links-cost-leases

**State.** Fixed for queues of up to 12 s. Writes still wait for such links.

**Found by** the simulator, while [slow-link](slow-link.md) was being fixed. 1.0.0 has it too.

**How it showed.** All links together carry under a third of what the load needs. Leases lapse, and shards change their owners, although no node is worse off than another.
With links that carry half or more, that happens to some shards in about one run of four, after many seconds. Where the links only just suffice,
the busiest node gave its shards away for two seconds in one run of twelve.

**Cause.** Replies, Raft's heartbeats and the last message of a packet go whatever the window says, and a burst of them can make a round trip several times as long as the last.
The busiest node is the first to fill its links, and can't tell that from bad links of its own without a try.

**Fix.** Late links now lengthen the lease, and no node is left behind while most are late. In four runs with links that carry 70%, that took the changes of owner from 187 to 49.
A window for replies was not tried.

Once the lease is at its bound of 4 s, and all watched peers are in contact and say that their links are late too, it counts from when the latest new acknowledgement came (`jammed` in `liveness/table.go`).
A paused or cut node sends none, so it is left 4 s after the queue has delivered its last. With one queue that carries 15% of the load, the changes of owner went from 94 to none.
No answer depends on a lease.

**Cost.** In such a jam, a node that fails is left later by the queue's length, or 8 s at most.

**What else was tried.** Only the case in which all links share one queue, and carry 15% of the load, needed that last rule. Nearly all its leases lapsed at their bound of 4 s, while packets still arrived: the queue is longer than that.
To go by the node's own late links alone failed `TestAcksMayBeOnlySoLate`.
Counting the peers' late links too changed nothing, and nor did windows that start at 64 KiB and grow only as they are used. A lease of 12 s on late links passes the test.
It was not kept: a paused node would hold its shards for over 10 s, and these writes wait for the links, whoever owns their shards.

**Test.** `TestNoOwnerChangesHoweverThinTheLinks` in the simulator, and `TestAJamKeepsContactOnlyWhileNewAcksCome`.
