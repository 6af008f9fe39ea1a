# Slow is not dead

An election makes work, and work makes nodes slower. So taking a slow node for a dead one can keep an overload going, and we had met that five times:
slow disks, full links, short processors, a node that catches up, a node that wakes. Each had got a rule of its own, with its own thresholds.
And a node that was slow but never quite late enough kept its shards for ever: with syncs of 0.2 s, their p99 was 415 ms where the others had 19.

Nodes now measure themselves and tell each other. Every wait is a multiple of what a majority takes, and a node that is far slower than that gives its shards away.

## The design

| Was | Is |
|---|---|
| A flag for a slow disk, with five longer time-outs behind it; late acknowledgements borne only while a node is lost | One function, `timeout.Scaled`: four times what a majority has lately taken, between the usual length and 4 s |
| A slow node keeps its shards until it stalls for 0.9 s | A node that takes over twice as long as most of its peers, for 1.5 s, transfers them |
| A lapsed lease ends the owner, with its cache, and starts the Raft library | It suspends the owner. Calls go back to the router, and all else stays |
| Forwards are sent again after 1.5 s, and a follower that is 0.5 s late starts the library | Packets are numbered, and both wait for a gap |
| Links have a window only once a node is lost | Always. A follower that the majority does not need gets what is left, and catches up on the fast path |

The ideas are Lifeguard's (an observer that is late itself accuses nobody), TiKV's (evicting a slow store's leaders) and CockroachDB's (flow control for replication).

**Why suspending is safe.** Nobody else can add to the log in the owner's term, so all that it remembers stays true as long as it hears of each commit, and is thrown away when the term ends.
A call that comes back is a retry like any other. Each of those three has a planted bug. After 4 s without a lease the leader does step down, as only a follower asks whether it is still a member.
