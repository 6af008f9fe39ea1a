# Details of load and diagnosis

These are the finer rules and timings of overload, slow nodes, diagnosis and sizing, as they stood in version 1.3.0. [The manual](../../README.md#read-on) has what a user needs, and is the one that is kept up to date.

## Always

- A request that a running node has read gets a final answer or `UNKNOWN` within 4 s. After `UNKNOWN`, send the same id again.
  A read that asks to [wait for an event](../../docs/clients/feeds.md#follow-a-feed) takes up to its `wait` on top. A client that is [over its token's rate](../../docs/operators/access.md#limits-on-one-client) first waits up to 5 s to be read.
- A node that is behind leaves requests unread, and says so every 1 to 3 s. With that time, an answer comes within 10 s, **unless the clients together
  keep more in flight than a node serves in about 6 s**. Once told, the Go library keeps as few as 2 on each connection, or a scanner's 4. For clients that don't give way, add up their `MaxInFlight`:
  Parcelwise's comes to 1.3 s of its fleet's work. [Beyond that](../bugs/overload-leaves-requests-unanswered.md), a simulated request lay unread for 12 s.
- Work that waits in a node takes at most a tenth of `--memory`. The rest waits in sockets and in the clients.
- The Go library sends a write less than twice on average. It resends on evidence of a loss, and never because an answer is late.

## With room

The first two are for disks that sync in milliseconds, as [a failover takes about five syncs](nodes.md#founding-and-readiness). They also need a processor to spare for the elections: in the simulator, a crash at 60% load with 2,000 shards cost 0.56 s.
[A few simulated runs miss them](../bugs/sweep-misses-limits.md) with room. With 1.0.0, [the fleet](../runs/fleet-summary.md) took up to 2.9 s for a zone that was cut off, at a load that was not shown to leave it room.
An outage lasts until [half of all nodes](../../docs/guarantees.md#what-the-cluster-survives) are in touch, and after a reboot [all of a shard's replicas](../../docs/repair/node.md#shards-wait-for-an-absent-node). Its 10 s are tight where thousands of clients must shake hands: with 1.0.0, some dozens of writes passed them [on 120 machines](../runs/fleet.md), by 0.7 s, and [on nine](../runs/faults.md#before-10) when one outage closely followed another.
A [node that is far slower than its peers](../../docs/operators/monitoring.md#a-slow-node) gives up its shards within 5 s. One that is throttled to half its processors, with no rival to be seen, may go unnoticed under light load.
Its clients may stay with it, so in four of ten simulated runs with half a processor, p99 was still over twice its calm value. If all nodes are slow, nothing moves, but in 5 of 238 such runs one node gave way.

## Without room

No store can keep those times. After an outage of 60 s at 80% load, even an ideal queue makes a write that is due at its end wait 48 s.
Waybill goes on at about the speed that its machines allow, and recovers by itself:

| The aim | How far it holds |
|---|---|
| Goodput stays at 80% of capacity | Nearly always under load alone, and mostly with one fault. It may dip to two thirds for a few seconds, to under half with clients that resend on a timer, and to a fifth with two faults at once. |
| No write waits more than half as long again as in an ideal first-come queue, plus 3 s | The longest wait nearly always keeps to that. But a write that is caught by a fault may go to the back, and wait 11 s more than its turn. |
| No owner changes from load alone | In every run with load alone, and in all but one in which every client reconnected at once. |
| Latency is normal within 3 s of the backlog's end | Nearly always. Nothing needs a restart. |

[The simulator](../../internal/verify/sim/sweep.md) checks all of this, and its page lists [each miss](../../internal/verify/sim/sweep.md#what-is-missed).

If `waybill_admission_in_progress` is near `waybill_admission_limit`, a disk, a link or a follower is short. If not, it is this node's processors.

## Slow nodes

A node whose disk or processors make it over twice as slow as most of its peers, for 1.5 s, gives its shards to them. It goes on as a follower, logs a warning, and sets `waybill_slow`.
A quarter slower is enough if other programs, or a virtual machine's host, take 30% more of its processors than of its peers'.
`waybill_pace_sync_microseconds`, `waybill_pace_round_microseconds` and `waybill_pace_taken_percent` tell which it is. If its rounds are still that late, it also answers
`NO_OWNER` to what it would forward, so that clients move to other nodes. No shard moves if most nodes are slow, or if the node is late only because it serves more than they do.

A node also gives its shards away if most of its links have become 50 ms later, or are full, while its peers' are not. `waybill_pace_link_microseconds` shows that. It takes 1.5 s, or 4.5 s if the node serves more than they do or is sending snapshots, which wait meanwhile.
It then answers `NO_OWNER` to all that it would forward, for 4 s, and later to what its links have no room for. While they are 0.3 s late it refuses all for one second in four. During those 4 s, and while its links or rounds are that late, it is not ready. It takes its shards back 10 s after the links have healed,
or tries after 2 minutes if they were late only under its load.

Single shards move too. An owner gives one up if it reaches a majority only by links whose round trips have been 1 s late for 1.5 s, while another replica has a majority by sound links. It gets it back when they heal. `status` calls no node slow for that.

A route between regions that has grown longer is no fault. Once a link has kept to one round trip for 0.8 s, that is normal for it. This holds up to 250 ms, and for links that have never been under 5 ms.

Nor does a distant link need tuning if it loses packets. It opens up to 32 connections each way to the peer port, and closes those that have been idle for 30 s. `waybill_peer_connections_added_total` counts them.
If it loses over one in six it opens none, and writes can wait for over 10 s.
A client has one connection to each node, or a busy hub server in Go up to four. At a loss of 0.1% and 25 ms, waits grow at about 10,000 writes a second on one connection: share such a load among several clients.

Last, a node gives its shards away if it has waited 1 s for a single read of its disk, or has taken no writes for as long because its checkpoints or syncs are far behind.
It is not ready meanwhile, and `/readyz` says which it is. Like a stalled disk, it is given up to 4 s if its peers are away or slow.

It takes its shards back 10 s after its disk has recovered, or the other programs have gone. Processors that are merely slow show only under load, so then it tries again after 2 minutes, or after 10 s if a peer has lately been slow too.
If it is found slow again within 10 s of that, it waits twice as long, up to 32 minutes. Meanwhile the balancer spreads its shards by load.
It takes them back sooner if its peers do worse with them, or if the load ends. A restart also ends the wait.

## Diagnosis

Each node keeps a random 256 of each second's requests, so rates are estimates. One node finds a key with 1% of its load to within about two fifths, and one with 20% to within a tenth.

- Reads and retries count. Requests that the client port turns away do not.
- A write also counts for the keys of its [follow-ups](../../docs/clients/follow-ups.md), so shares can add up to over 100%.
- Clients `NAME/a` and `NAME/b` are added up as `NAME/*`.
- A read has no client, and counts under its token's name while that is connected. Without tokens it counts only for its key.
- `status` lists up to three of each, if they have 1% of the load.

A place is called slow if its median is 20 ms, its p90 35 ms or its p99 50 ms. A busy node is late to notice that a sync or a round trip has ended, so that lateness is taken off first, and counts as its queue.
A fault of a disk or a link that is smaller than that shows only once the queue is gone.

Places are measured, not single writes. A write needs only a majority, so one slow link or disk may hold up few writes, and is named all the same.
The time that a request spends in the client's network, or unread in a socket, is not seen.

Distance is no fault, so a link between two zones is judged by what it takes beyond their quickest round trip since their nodes started. One that is only long is called `distant`.
If the way through a third zone takes under half as long, that counts as their distance. A delay that all of a zone's links have had from the start passes for distance.

The figures are those of the file system that has the node's `--dir`, whatever else is on it. The forecast is a straight line through the last six hours, or through the last five minutes if that ends within an hour.
It begins a minute after the node starts. It is too gloomy while [the long log](../../docs/operators/settings.md#the-long-log) and the outcomes have yet to reach their limits.

A disk is urgent if it is nine tenths full, or will be full within a day. `status` lists all of those, and the console marks them. [`deploy/alerts.yml`](../../deploy/alerts.yml) has two alerts for a disk that fills.

state and no requests. It calls nodes by name, though one that is not in its map is `#` and a number. A normal start has no warnings. `--log-level debug` adds what
the catalog's etcd has to say. A log that is blocked does not stop the node: 1 MiB of lines wait, and later ones are dropped and counted.

## Regions

With 12 ms between a and b, 20 between a and c, and 25 between b and c, the routes take this long:

| Client in | Owner in a | In b | In c |
|---|---|---|---|
| a | 12 ms | 24 ms | 40 ms |
| b | 24 ms | 12 ms | 45 ms |
| c | 32 ms | 37 ms | 20 ms |

A node or a region that returns first catches up on all its shards. It then gets them back over up to 10 s, so that its caches fill as its load grows.
`waybill status` counts the shards that are not with their preferred owners.

## Sizing, as measured with 1.0.0

| Machines of 2 cores | Writes a second | For each machine | p99, ms |
|--:|--:|--:|--:|
| 30 | 63,000 | 2,100 | 19 to 30 |
| 120 | 130,000 | 1,100 | 36 |
| 120 | 220,000 to 280,000 | 1,800 to 2,300 | about 60 |
| 120, with a backup and follow-ups | 250,000 | 2,100 | 84 |
| 120 | 340,000 | 2,800 | 101 |

Thirty were overloaded at 4,200 each, and so were the machines that made that load.

- One shard is served by one machine. With 5,000 more writes a second to one shard, all forwarded, their median wait was 45 ms.

**How few could carry Parcelwise?** Fewer, larger machines do much better, since more writes share each packet and sync. With an earlier version,
**9 machines of 8 cores** carried all 60,900 clients and 250,000 writes a second [for two minutes](../runs/fleet/nine-large-machines.txt),
with a p99 of 31 ms and under half of their CPU. That run had `--memory 8GiB` and no faults, and fewer were not tried.

Too few can't be mended, and too many cost little. On three nodes at 20,000 writes a second, in three runs each of `bench/trial 20000 8s --shards N --scanners 850 --hubs 150`:

| Shards | CPU a write, µs | p99, ms | The largest node, MiB |
|--:|--:|--:|--:|
| 64 | 70 to 97 | 13 to 17 | 189 to 210 |
| 500 | 65 to 83 | 13 | 197 to 208 |
| 2,000 | 85 to 90 | 13 to 14 | 225 to 260 |

`--memory 1GiB` was enough for 2,100 writes a second and 1,400 connections a node. The median node levelled off at about 580 MiB after 20 minutes, and none passed 750.
A node [spends spare CPU on quicker answers](../light-load.md), up to about 60% of its cores. So a use below that does not show how much more it can carry.

Huge pages save about a tenth of a node's CPU. Where `/sys/kernel/mm/transparent_hugepage/enabled` is `madvise`, a node [moves into them in the background](../memory.md#huge-pages-by-default).
That needs Linux 6.7. On an older one, choose `always`, except in a virtual machine whose host is short of memory: there one such page can [stop a node for seconds](../memory.md#when-a-page-of-memory-stops-a-node).
On up to three cores, a node adds `schedtrace` to its `GODEBUG`, which [quiets a thread of Go's runtime](../small-machines.md#the-runtimes-monitor). The price is a line on standard error that begins `SCHED`, every 24 days. `GODEBUG=schedtrace=0` turns that off.
A busy node keeps Go's heap at two fifths of its budget, so that its memory levels off early. Setting `GOGC` turns that off.
Completion records are on disk, so the window adds nothing. Give the machine about twice the budget, and more if reads go to old records.

That takes 2 to 6 bytes for each key on the node, and up to 1 more for each 2 KB of events. About a third of `--memory` may go to it, and less of a budget under 1 GiB.

From Linux 6.5 on, cold reads pass the kernel's cache by, which halves their CPU time. That needs the system calls `cachestat` and `io_setup`.
Where they are refused, as many reads are still in flight. On other systems than Linux, at most 32 are.

A continuous backup of that load, with follow-ups, saved about 150 GB in its first half hour. Much of that is full copies, which come less often as the data grows.

## Finer points of 1.4.0

These hold for version 1.4.0. Each heading names the part of the manual that it adds to.

### Sizing: memory

An idle node uses little of its budget. A busy node takes two fifths of the budget within seconds, up to 3.2 GiB, and
more as its caches fill.

### Sizing: disk

During a peak a node puts off some tidying, and may fill up to a quarter of the free space with erased events.
`erase-within` still holds. Each shard also remembers how far each [outbox](../../docs/clients/outbox.md) has got, which
takes up to 46 MB a replica with hundreds of thousands of devices.

A disk writes more than it keeps. For each write, a replica writes about 300 bytes if records expire within minutes, and
an estimated 600 in a store of terabytes whose records live for weeks. Use a file system that has hard links, because
the long log shares files with the store. Without them, each write costs about 85 bytes more.

### Sizing: open files

A node has a connection to each other node, to each hub server, and to its share of the scanners. Its store also keeps
up to a quarter of the limit on open files. The node reserves at least 2,048 files for itself, and resets new
connections when clients have taken the rest, so set the limit to several times the number of connections that you
expect.

### Monitoring: a slow node

A slow node takes its shards back about 10 seconds after it recovers. If it was slow only under load, it tries again
after 2 minutes, and then less and less often. If most nodes are slow, nothing moves.
