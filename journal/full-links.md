# Full links and short processors

With one zone lost, a shard needs both of its other replicas. If the link between those is too slow, heartbeats queue behind the data, the nodes take each other for dead, and almost nothing gets through.
We weighed a separate path for heartbeats, a limit on bytes in flight for each shard, and one for each pair of nodes. We chose the last, sized to 100 ms of what the link carries.
Over a link of 10 Mbit/s, that took about 1,100 writes a second to over 7,000, and no owner lost its lease. A *reign* here is one spell of one owner, and an *echo* is the acknowledgement of a heartbeat.

The rules of this page have since been replaced by [one design](slow-is-not-dead.md).

## The problem

A shard that has lost a replica needs both of the others. [An independent audit](runs/audits.md#findings) cut one zone off, and gave the other two a link of
10 Mbit/s, about half of what the load needed. Leases flapped, almost nothing got through, and writes waited 13.8 s for a link that was slow for 6.
[A window for each shard](fleet.md#a-lost-zone-with-no-room-to-spare) had cured that at 64 shards, and did not at 2,000.

    unshare -rn bench/slow-link ./waybill 10 12 3      # 10 Mbit/s for 12 s, 3 nodes; 9 nodes share one such link

showed the same on one machine, with 2,000 shards and 16,000 writes a second. Heartbeats queue behind all else, so the lease ends. The owners give their calls back,
clients are told that the node is cut off, and when the link has drained everything is sent again at once. All figures here are single runs, on a machine with other work.

| Option | Verdict |
|---|---|
| Heartbeats get a connection of their own, or jump the queue | Not built. The queue is in the network, where both connections would meet, and Raft's own answers would still be seconds late. |
| Any arriving byte is a sign of life | Not built. It can't show a one-way cut. |
| **One window for each pair of nodes, and what has no room stays with its shard** | Built: `lease/window.go`, `core/backlog.go`, `shard/room.go`. The window for each shard (`fa5eb52`) is gone. |
| **Echoes that are late, but never stop, keep contact for up to 4 s** | Built. A one-way cut stops the echoes, and a stalled disk says so, as before. |

Both apply only once a watched node has not been live for a second. With replicas to spare, a node with a bad link should lose its shards.

Entries go first, by turns among the shards, and forwarded calls get what is left. Copies of forwarded calls, and searches for an owner that is live, are not sent into a full link.
Since entries wait with the owner, they fill up and cost fewer bytes a write, and Raft sees a quick link.

## Four windows

| The window is | Writes a second while slow, 3 nodes | Reigns begun again | 9 nodes | Reigns begun again |
|---|--:|--:|--:|--:|
| For each shard | 1,100, and none in half of the seconds | 4,940 | | |
| What was echoed lately, fading over 200 ms | 6,400 | 8,389 | 5,400 | 11,622 |
| 200 ms at the rate that the last round trip showed | 7,600 | 0 | 7,000 | 0 |
| 130 ms, less the queue on the way back | 10,700 | 0 | 7,400 | 110 |
| **100 ms, counting only time on the way there** | | | 8,300 | 0 |

The first two rows ran for 12 s, and the others for 10. Only the last was committed (`042a11b`), after one more change that is told below.

- **The fading sum never shrank.** A whole window left in one packet and was echoed in one lump, which was added to what was left of the last.
  The two nodes also took turns, as each one's echo rode in its lump. Now a packet takes a quarter of the window at most.
- **The Raft library hid bytes.** A leader that has just woken probes its followers, and keeps new entries from them meanwhile. Those took no room,
  and then went together: 1.3 MB in a quarter of a second. An owner now proposes only while a majority takes entries at once.
- **A round trip has two queues.** One direction built all of the allowed delay, and the other ran at 40% of the link. The peer's clock, less the least
  difference ever seen, tells how long the way back took. That least difference creeps up by 0.1%, for drift. If it is wrong the window is only more timid.

## A wrong guess: that the same window would do for processors

Late echoes also come from slow rounds, and we thought it a virtue that one window would answer to both. With all the nodes squeezed onto one core, it made the collapse
come sooner. Replication is the work that finishes writes, and it was the only work that the window held back. So the delay is now measured from the end of our round,
to the start of the last of the peer's rounds that lacked the packet. A window also starts wide open, as one that had fitted quick rounds took seconds to grow for slow ones.

Two other things did feed that collapse:

- **Owners woke the library** for every follower that was half a second late, at ten times the cost. If the shard can't spare that follower, and its
  node has not even echoed the time of the question, the owner now stays steady.
- **The gate opened.** It sets aside the calls of a shard that has served nothing for 200 ms, so that a dead owner holds no other shard up. On a slow node
  with 2,000 shards that is every shard. Time with slow rounds now counts against none.

Nine nodes, with a zone cut off, were squeezed onto few cores for 10 s:

    NODE_CPUS=10-21 LOAD_CPUS=22-31 SLOW_CPUS=10-11 unshare -rn bench/slow-link ./waybill 10000 10 9 2000 80000

| Writes a second while squeezed, and reigns begun again | Two cores, 80,000 offered | One core, 30,000 offered |
|---|--:|--:|
| Before | 37,000, and 334 | 900, and 6,613; in another run 5,800, and 2,653 |
| Late echoes and steady owners (`042a11b`) | 52,000, and 0 | 1,400, and 1,544 |
| And the gate (`6e2c4a8`) | 42,000, and 0 | 3,400, and 444; in another run 12,500, and 0 |

The runs differ much among themselves. Up to 28% of a node's time went to the first touch of new memory, which is dear on this virtual machine. We kept the change to the gate for the last column,
and because the largest node needed 711 MiB and not 919 in the first. Counting the wait before a round as strain too, or a gate that closes at 1,024 calls, did no better (2,400 and 4,600).

**On one core it is still a collapse.** A node has a ninth of a core there. Calls take longer than the 1.4 s after which clients go to another node, and a sixth of the time then goes to their new connections.

## What it costs otherwise

In four alternating pairs of runs at 110,000 writes a second, a write took 58 to 79 µs before `042a11b` and 61 to 70 after, so the machine's noise hides any difference.
The new functions have under 0.1% of a profile. `waybill drill --scenario failover` at that rate had longest waits of 0.11 s after a kill and 1.51 s after a pause, much as before.

## On separate machines

The independent audit's fault was repeated at `f2d1cf0`, on nine two-core machines. The longest wait was 8.1 s, where it had been 13.8, and 6,000 to 8,000 writes a second got through
the slow link, where at most 1,500 had. **The 120 machines have not been run again.**

Later audits made the same fault cost 7.6, 9.8 and, on slower machines at `8eec929`, **12.6 s, which breaks the promise again**. In the last, the backlog was gone 4 s after the link came back, but a few scanners took 7 s, with 9 to 12 attempts.

## Scanners that settled in the lost zone

We guessed that the lost zone's nodes hear each other, and so keep calls that they can't serve. **That was wrong**: a node watches only those that it shares shards with, which are all in other zones, so it refuses at once.
`bench/slow-link` had hidden the real cause, as it cut the zone off from clients too. It no longer does, so its figures above were made with an easier fault.

    NODE_CPUS=20-27 LOAD_CPUS=28-31 unshare -rn bench/slow-link ./waybill 8 6 9 2000 14000

A scanner on the slow side tries node after node, and prefers another zone, which half of the time is the lost one. After four dials it [gives each node 3 s](outages.md#a-storm-of-handshakes), a rule meant for a cluster that is starting.
So it stayed with a node that had said that it was cut off, and might then pick its neighbour.

| Option | Verdict |
|---|---|
| Always leave a node that refuses at once | Not built. With two zones down, all scanners would shake hands with the third without a pause. |
| The map tells which nodes are out of reach | Not built. It changes the protocol, and a scanner seldom asks for the map. |
| **Leave the first such node of a zone at once, and make the zone the last choice for 30 s** (`46f1e79`) | The longest wait went from 8.9 s to 5.9, in one run each, for a link that was slow for 6. |

On nine machines as slow as the last, the audit's fault then cost 7.5 s. One refusal for the sake of a single owner also counts against a zone. That costs only a preference, though for those 30 s a scanner may try a dead zone before it.

## Left

- **Under lasting overload somebody starves.** While entries alone fill a link, nothing is forwarded over it, so a scanner is served only by the owner itself.
  A write may wait for as long as the link is slow. An owner whose entries have waited 8 s refuses more, which bounds memory.
- With five replicas, an owner waits for the fullest link that a majority needs, and may overfill another.
- Snapshots and the catalog do not count against the window. They only make it smaller.
- If the lost node returns while the link is still slow, the window no longer applies, and that link's lease may lapse. The shards have a spare replica by then.
- Each shard's heartbeats cost a link about 100 kB/s at 2,000 shards, whatever the window.
