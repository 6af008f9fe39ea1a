# What only scale showed

On 120 small machines, Waybill met troubles that one large machine had never shown. Two thirds of the CPU went to the kernel and the network, some machine was always stalling, and clients misjudged many silent links at once.
Each section is one such trouble, with its options and its mend. The worst was a lost zone with no capacity to spare, where writes waited 43 s. No answer was wrong.
The sections from [A quota of processors](#a-quota-of-processors) on are of the last runs before 1.0.

The figures are from two-core virtual machines whose traffic goes through tunnels on their own cores.
[The fleet's page](runs/fleet.md) has the results and the commands.

## Most of the CPU was not ours

At 25,000 writes a second on 12 machines, each node used 0.4 of a core, and its machine was 55 to 87% busy.
In a profile of a whole machine at 100,000, Waybill's own code had a third of the busy time. The rest was the
kernel and the tunnel. The pacer saw busy processors and let entries linger for up to 20 ms, which is what helps
on one machine. Here it saved nothing, since an entry is cheap and a packet is not. One run, with the pacing
forced in turn (CPU is that of three machines, in percent of one core):

| Round | Linger | CPU at 25,000 | p99 at 25,000 | p99 at 60,000 |
|--:|--:|--:|--:|--:|
| 1 ms | 0 | 102 to 139 | 15 to 37 ms | 36 to 46 ms |
| 2 ms | 0 | 82 to 120 | 20 to 24 ms | 33 to 56 ms |
| 3 ms | 0 | 73 to 101 | 22 to 27 ms | 31 to 51 ms |
| 4 ms | 0 | 62 to 86 | 30 to 32 ms | 32 to 64 ms |
| 6 ms | 0 | 62 to 71 | 32 to 42 ms | |
| 4 ms | 10 ms | 70 to 80 | 36 ms | |
| 3 ms | 10 ms | | | 51 to 116 ms |

([That regime has since gone.](batching-delay.md)) So the pacer now also measures the kernel's part of the busy time. Above about 60% it stops lingering, stretches
rounds up to 4 ms, and starts earlier (`edb441a`). The median second's p99 went from about 35 to 24 ms at 25,000.

**A wrong guess.** Links between nodes carry data one way, so we expected a bare acknowledgement for every packet,
and turned `TCP_QUICKACK` off before each read. Switched on and off within one run, it saved 0 to 3% of the packets
and no CPU that we could see. It was never committed.

**What is left** is the clients' packets. A hub server sends a given node two requests a second, so nothing
batches: each write is a packet in, a packet out and an acknowledgement. A larger cluster only makes that worse: the same load
cost the nodes 192 µs a write on 120 small machines, and 63 on 9 large ones.

## Some machine is always stalling

Waits of 1.5 s came every half minute or so, with no fault on. As far as the logs show, some machine had gone silent for half
a second or more. Its peers then give up their links to it, with what was in them. A forwarded call that was lost in that way waited for a timer of 1.5 s.
A scanner that was connected to the stalled machine left it after 0.8 s, was forwarded back to it, and could wait 2.3 s.
It looked like noise until the same second showed in the logs of 18 of the 20 load machines.

A shorter timer would send copies to every owner that is merely overloaded. Numbering the packets would show any
loss, at the price of a new format. But a link loses packets only by losing its connection, or when its queue is full.
So links now report a new connection in either direction, and overdue calls go again at once (`ed2fac6`). In the
first 500 s of the same load and faults, the seconds with a wait over 1.4 s went from 31 to 5.

## A scanner stayed with a node that could not reach one owner

After a cut had healed, the path from one node to one owner stayed dead for some seconds, and a single write
in 190 million waited 6.3 s. The trace showed five attempts, all to the same node. The library left a node only if
that had served nothing meanwhile, which is right for a hub server, as it can send one call another way. A scanner can't,
and a node that reaches 118 of 119 peers serves plenty. With three nodes every owner is a watched peer, and the
node itself sends such a client away, so no drill had shown it. In a test the write waited 15.8 s, which breaks the
promise of 10. A scanner now leaves after 1.4 s whatever else was served (`9f3fdec`). The price is a few more
reconnections on bad links. On the fleet, a cut between one node and four others then cost at most 3.1 s. That is two of
those time-outs, and we did not find out why one was not enough.

## Forty silent links made a hub server patient

With a zone cut off, some writes waited 8.4 s, with no attempt for nearly all that time. Each connection in a row that goes
silent doubles the time between pings, so that a large write gets through a slow link in the end. Forty went silent
together, and the next was given 32 times as long. Now only silences from before a connection opened count
against it (`1315021`). The next zone cut cost 3.2 s.

We had blamed the first run's 7.2 s on the CPU. The one trace that we read did show that: waits of up to 4.7 s, nearly all on
shards that share one saturated machine. We took that for the whole story.

## Searches took a packet each

Each shard's search for its owner had its own 75 ms timer. With a third of all owners gone, that lets every node send to
every other on each 25 ms beat, just when the machines are short of CPU. Searches now keep to a common grid
(`ed2fac6`). This came from reading the code, and its effect was not measured alone.

## The record was too large to move

Half an hour is 452 million writes and 36 GiB of traces, on 20 machines. Every check after the auditor's first
pass stays within one shard, so the machines now deal exchanges to each other by shard, and the first adds up the
findings (`08ba8eb`). No check changed, and a test holds the shared audit to the verdicts of a lone one. It took 144 s.
Four machines that we timed were done in 63 to 74 s, and the rest was probably the hottest counter, which one core checks.

## The second fleet

With the waits' causes fixed and a much cheaper write, we ran the faults again at `a9c831f`, and expected to pass 450,000 writes a second.
**That was wrong twice.** The saving was in work that these machines hardly notice: twelve passed 48,000, just as before. And the new
120 were slower, so that even 135,000 missed the p99. The nodes used the same 50 cores at 135,000 and at 250,000. We take it that rounds and
packets set that, and writes only fill them.

To tell slow machines from worse code, we started `9f3fdec` on the same machines. At 250,000 for 15 s it had a p99 of 174 ms, and the new code 247 ms, with
11% less CPU. So the machines explain most of the fall. One short trial each can't rule out that the code is somewhat worse too.
The old code had empty disks, and the new had just been overloaded; early in the fault run its median second had 106 ms.

The partial cut fell from 3.1 to 1.24 s, and the hot owner's loss cost 1.45 s. Its return still had waits of 2.3 s, which we did not trace. They may have
nothing to do with the return: with no fault at all, waits reached 3.1 s in two minutes at 135,000.

We also made two mistakes. The faults' schedule stood still while a machine was replaced, so the scanners' reconnection fell inside the zone cut.
And we first read 1.77 s for the return from the audit's table, which then left out a write that was answered over 15 s after a fault's end. Bench's seconds showed it.

## A lost zone, with no room to spare

On the second fleet, a lost zone made 249,319 writes wait over 10 s, and some 43 s. The load was already more than those machines carried well,
and the 80 that were left went to a median of 91% busy. They still applied about 243,000 writes a second, until the scanners reconnected. But the waits were not shared
out: the slowest writes of every second were answered at about the same moment, 13 s after the cut was healed.

Seven machines, some of them among the slowest, kept logging that they were cut off from the other nodes, which they were not. They had begun 143 to 280 reigns, against a median of 37,
and five had seen about 100,000 duplicates each, against 12,000. (Those counts include a later overload.) With two replicas left, a shard can't do without its slow one.

Our first guess was the [early end of leases](waits.md#a-two-way-cut-the-backlog). But those machines had begun two to seven times as many reigns as they had won
elections, so mostly the same owner lost its lease and got it back. Three nodes on one machine showed the like, once one was dead and the link between the others
carried a little over half of the load:

    unshare -rn bench/slow-link ./waybill 4      # at fa5eb52

| Every other second, in single runs | Writes a second, of 6,000 offered | Reigns begun, for 64 shards | Attempts a write |
|---|--:|--:|--:|
| Before | 0 in most seconds, and about 500 on average | 414 | 3.6 |
| With a window | 1,500 to 3,500 | 64 | 1.5 |

Heartbeats queue behind entries, so a full link ends the lease. With a replica to spare that is what we want, as the others take over. Without one, the owner
gives all its calls back, regains the lease when the link has drained, and sends the whole backlog at once.

| Option | Verdict |
|---|---|
| Heartbeats jump the queue | Not built. A node with a useless link would then keep its shards. |
| Keep the lease while late echoes still come | Not built. A woken zombie sees just the same. |
| Refuse calls while the link is late | Not built. Who is served would be luck, and refusals of forwarded calls use the link too. |
| A window of what committed in the last 200 ms | Not built. A slow disk would shrink a hot shard to a few writes a second. |
| **A window that shrinks when an echo is late, only on shards that have lost a replica** | Built: `owner/window.go`. It costs a healthy cluster one test of a flag. |

The rate falls from 3,500 once writes are 4 s late, probably because clients then try the other node, which forwards them over the same link.
An overloaded cluster still makes writes wait for as long as the overload lasts. Later fleets rode out a lost zone, but with much else changed, so we don't know that this was the only cause there.

**It is not enough.** [An independent audit](runs/audits.md#findings) then slowed the link between two zones while the third was cut off, with 2,000 shards, and the leases
flapped as before. Each shard may always have about 1 KiB on its way, and 2,000 of those are more than a second of that link. [One window for each pair of nodes](full-links.md) has taken its place.

To make the simulator meet the window, we shrank it to 32 bytes, and got wrong answers at once: an entry was full before its first write, which then
fell into two. That can't happen at the real size, or at 64 bytes, where 3,000 seeds passed.

## A quota of processors

Before 1.0 we ran the whole load again, now with a continuous backup and a follow-up on each cash write. [Thirty machines](small-machines.md#thirty-machines) had a p99 of 19 to 30 ms at the same rate each.
The 120 began at about 55 ms, and were at 120 after a quarter of an hour. One load machine's trace, set against what each node owned and what its host withheld in the same 5 s, showed where the slow writes were.
These are the shares of hub servers' writes that took over 50 ms, at `276d2b6`:

| The owner's writes a second | Under 5% withheld | 5 to 10% | 10 to 15% | 15 to 20% | Over 30% |
|---|--:|--:|--:|--:|--:|
| 1,400 to 2,100 | 0.5% | 1.8% | 1.3% | 5% | 27% |
| 2,100 to 2,800 | 0.4% | 1.6% | 3.7% | 5% | 35% |
| 2,800 to 3,500 | 0.5% | 2.0% | 5.2% | 10% | 41% |
| Over 4,200 | 1.0% | 3.3% | 10% | 33% | |

So **a p99 of 50 ms needs machines that lose under about 5% of their time**, and the median one lost 7. Load makes that worse. Scanners' writes pass two machines, and 15% of those were slow.
The hosts' own meter, which counts their work for a machine's packets and syncs too, showed a median of 86% and stopped at exactly 100. We take it that much of the withheld time is a quota, and the rest is neighbours.

**A wrong guess.** If so, fewer rounds should help, as each costs a sync and six packets. A build that was never committed changed its pace every 5 s on all nodes, under one load without the backup. Each wait is the median of 12 seconds on 29 load machines.

| Rounds | p50, ms | p99 | Machines busy | Withheld |
|---|--:|--:|--:|--:|
| **2 to 3 ms apart, as they are** | 14.3 | 49 | 64% | 7.3% |
| The same, with no wait for company | 13.8 | 50 | 63% | 6.5% |
| 3 to 4.5 ms | 17.1 | 52 | 61% | 7.4% |
| 4 to 6 ms | 20.1 | 54 | 58% | 7.1% |
| 2 to 6 ms, stretched sooner | 19.9 | 58 | 58% | 6.1% |
| 5 ms, with no wait for company | 22.8 | 53 | 56% | 5.7% |

What is saved in the tail is spent on waiting, so the pace stayed. Three other things were our own doing.

### Giving way was a ratchet

A node that [lags gives its shards away](slow-is-not-dead.md) for two minutes, and for twice as long if it lagged again within as long after its return. That was made for one bad machine. Here every node lagged for 1.5 s about once in five minutes.
So the longer a rest, the likelier a "relapse", and each node that rested made its heirs busier and likelier to be next. The resting nodes went from 10 to 36 of the 120 in 16 minutes, and stayed there.

| Option | Verdict |
|---|---|
| Short rests for all | Not built. One machine that is slow for good would get its shards back every few seconds at first. |
| Give way only if no peer has | Not built. The second of two bad neighbours would keep its shards. |
| **A rest of 10 s if a peer has lately been slow too; only a relapse within 10 s doubles it** | Built. A node that is slow alone behaves as before. |

### The balancer did not know who owned what

It weighed each shard on its preferred owner. The heirs of resting nodes had up to twice the mean load, and the hottest counter's owner, which it had cleared of all else, inherited like any other.
It now counts a slow node's shards where they are served, and moves them on from there.

It also began its averages at zero. So when the rolling restart brought a new balancer, that saw an idle cluster, evened out the counts, and gave the hottest counter's owner 16 more shards.
Nothing is evened out while a node is down, so they stayed, and single seconds had a p99 of 900 ms. A new balancer now starts from the loads that it is told.

These three changes were measured only together: [the second run](runs/fleet.md) has the result.

## A hub server tried a dead zone, node by node

With a zone cut off, nearly all writes were answered within 2.5 s. But about ten hub servers of the 900 took up to 5.2 s, with five to nine attempts for each write.
A hub server that has lost an owner sends its calls through any open connection, in the zone whose trouble is longest ago. It uses each connection twice a second, so many into the dead zone were still open.
And a slow node that says "try another" marks its zone for twice as long as a silence does. With such nodes in both live zones, the dead one would look best, at 0.8 s a try. We inferred that from the traces and the code, and a test repeats it.

It now prefers a connection that has given a final answer in the last half second, which is less than it takes to find one silent. The next cut on the same machines cost 2.2 s.

## A thousand nodes all asked each other the time

A starting node sets its clock only once it has heard a majority of all nodes. So each of 1,080 dialled all the others: over half a million TLS handshakes, on a fifth of a core each. None was ready after a minute.
That rule was younger than our last run of 480 nodes, which had shown 21 sockets a node.

One node that hears a majority can tell the rest, so the nodes of a large cluster now take turns to ask. That was not enough. The first to know took the time from the oldest of its readings, 0.1 to 0.2 s early,
and every node then doubted it and asked all the others again. A node now starts from its own clock if the readings bear that out to within half a second. The 1,080 were then ready in 12.5 s.

Under 30,000 writes a second they collapsed all the same, in handshakes. Nearly every forward there needs a new link, a late forward starts a search, and a search asked one more stranger every 75 ms. That is now slower in a large cluster.
But links between any two nodes remain the design's limit at this size: [the runs](runs/fleet.md#a-thousand-nodes) show how far it goes.

## The machines that make the load count too

We began with 12 load machines of eight cores, which had cores to spare. Two of them fell 20 s behind in the first minute, and others added up to 30 ms to the median: each had to move about 70,000 packets a second through its tunnel.
We stopped that run, and used 32 machines, most of four cores. What their hosts withhold is still in every wait that we report.

## Seen, and left

- **Checkpoints come in step.** Nodes that start together checkpoint together, every 20 s, and p99 rises from about 33 to 45 ms
  in that second. So does the first merge of 16 segments, to about 55 ms for 20 s. Spreading them would move the slow writes
  and not remove them.
- **A node that returns meets 900 hub servers' handshakes**, with cold caches. A whole zone's return costs about as much as its loss.
- **The slowest machines set the rate.** The balancer evens out requests, and knows only that a node is slow or is not.
- **One counter has 2% of all writes.** Its owner alone can decide p99, and no hub server sends it enough to share a packet.
- **A step of most wall clocks** still has every node ask all the others for the time, in turn, until the cluster has steered to it. That was not tried on a thousand nodes.
- **The balancer holds two sockets for each node**, about 980 at 480 nodes.
