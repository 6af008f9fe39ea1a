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
A call that comes back is a retry like any other. Breaking any of those three is a planted bug. After 4 s without a lease the leader does step down, as only a follower asks whether it is still a member.

## Who is slow?

Disks were easy: a follower syncs as an owner does, so the sign is there before and after. Processors were not. Short ones show only as long rounds, and so does load.
These are from [the sweep](../internal/verify/sim/README.md) (`-sweep 714 -only 'one slow proc.*thin'`, and its triggers in which no node is worse off than another):

| Tried | What happened |
|---|---|
| A sync's wait, as the rounds see it | It holds two rounds, so a busy node passed for a slow disk, and its shards made the next node busy. The rounds are now taken off. |
| A node may be an outlier only if it does no more work than its peers, counted in bytes | On three nodes all log the same bytes. Work is now the calls that a node's owners serve, which is what would move. |
| Up to a quarter more work | Near saturation, 17% more made rounds four times as long, and a sound node was evicted. It is now a tenth. |
| Over 1.5 or 1.75 times the peers' delay | Each caught more robbed nodes at light load, and evicted sound ones in 2 runs of 109. Twice evicted none. |
| Take the shards back as soon as the peers are slower than we were | One hiccup of theirs did that. It now needs the same 1.5 s of evidence. |
| Only give the shards away | Scanners stayed, and waited at the slow node. One that still lags now answers `NO_OWNER` to what it would forward. Misses fell from 17 of 28 to 8. |
| Give a returning node its shards sooner while the others are overloaded | No gain: 4 misses of 40, against 3. Dropped. |

On real processes, three nodes of two cores each at 45,000 writes a second, three runs each on an idle machine (`bench/slow-node ./waybill cpu 45000 10`, at `0c1ab2b`):

| | All shards gone within | p99 before | p99 from 5 s on |
|---|---|---|---|
| Syncs of 0.2 s on one node | 2, 2, 2 s | 14, 14, 14 ms | 24, 20, 25 ms |
| A rival on each of its cores | **over 5**, 5, 5 s | 18, 13, 13 ms | **47**, 18, 19 ms |

Each shard moved once. With no fault, at 95,000 a second, none moved. The threshold was lowered a little after those runs.
A write's cost did not change: 47.7 to 49.8 µs, against 49.2 to 50.5 before, in alternating runs of `bench/trial 200000 15s`.

## Asking the kernel

That left two cases. Half a processor at light load only just doubles the rounds. And the owner of the hottest key, once robbed, never gave way: from inside it looks merely busy.
Both need a sign that measures the machine and not its load. We logged three on two-core machines, and gave some of them a spinning rival on each core:

| Node | Its threads' time, running and runnable, over running | Stolen by the host | **Neither ours nor idle** |
|---|--:|--:|--:|
| Sound | 2.4 to 3.4 | 0 to 29% | 41 to 56% |
| Sound, with half as much load again | 3.4, 3.9 | 5, 10% | 49, 58% |
| With rivals | 5.0 to 6.5 | 16 to 19% | 82 to 87% |
| Half withheld by its host | 4.0 to 4.7 | 43 to 52% | 71 to 74% |

Steal misses rivals. Runnable time needs a file for each thread. The last is one read of `/proc/stat`, and covers both. It is never near zero here, as the network's tunnels count too, so it too is held against the peers'.
A node is *robbed* if others take 30 points more of its processors than of most of its peers'. Then a quarter more delay is enough, whatever its load, and it stays without shards for as long as the rivals stay.
A ratio would not do: of three nodes that fill one machine, the one with the fewest shards would pass for robbed.

In the sweep, 0 of the 16 runs with room now miss anything, where 4 did. The simulator is simply told the share, so the measuring was checked only on real machines.
[On 30 of them](small-machines.md#thirty-machines) the robbed hot owner gives way too. On 120 it did not, so [a smaller margin](bugs/starved-hot-owner-passes-for-busy.md) now ends the excuse of load.

We had hoped to delete the count of work. It stays, because a slow clock or a crowded cache shows in no counter of the kernel's, and machines that were slow in that way were still found by it.
One such machine took its shards back after 10 s and lost them 2 s later, as its disk was slow only under load. So every relapse doubled the rest, whatever the cause. On 120 machines [that became a ratchet](fleet.md#giving-way-was-a-ratchet), and now only a prompt one does.

Links have [a sign of their own](bugs/slow-link.md) since 1.0.0.

## What failed on the way

- **A suspended leader spoilt its successor's election.** A pre-vote made it start the library, which adds an entry, and a follower that got the entry ignored the vote. It now steps down instead, and sends no entries without a lease.
- **Stretching every election timer made slow elections slower.** With syncs of a second, two rivals' pre-votes both waited for a sync, both rivals withdrew, and the next try came 4 s later.
  Pre-votes promise nothing, so they now wait for no sync and are soon repeated. Only the votes get the long time-out.
- **Entries had gone before forwarded calls on a full link**, and starved them. One queue for both is shorter to write, and missed 42 runs of 82 where two missed 46.
- **The window was blind to processors, on purpose.** That is right when all are slow. But one slow follower was then fed until its rounds took half a second. The window now also counts the time by which a peer is slower than a majority.

## Left

- A hot owner on a machine that is slow, but not robbed, still looks only busy.
- A failover is three syncs in a row, and each may wait for the one before. With syncs of a second, the longest wait was 9.9 s. [It has since been shortened](bugs/slow-syncs-pass-ten-seconds.md).
- On a link that is too slow, shards take equal turns, so the oldest write is not always first. With a zone lost as well, most runs over 45% load wait 0.5 to 4 s longer than the sweep allows.
- The choice of followers (`shard/room.go`) and the queue for a link (`core/backlog.go`) are still two files: one knows a shard's members, and the other all shards.
