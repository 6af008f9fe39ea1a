# What only scale showed

On 120 small machines, Waybill met troubles that one large machine had never shown. Two thirds of the CPU went to the kernel and the network, some machine was always stalling, and clients misjudged many silent links at once.
Each section is one such trouble, with its options and its mend. The worst was a lost zone with no capacity to spare, where writes waited 43 s. No answer was wrong.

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
An overloaded cluster still makes writes wait for as long as the overload lasts. **The fleet has not been run with this fix**, so we don't know that it was the only cause there.

**It is not enough.** [An independent audit](runs/audits.md#findings) then slowed the link between two zones while the third was cut off, with 2,000 shards, and the leases
flapped as before. Each shard may always have about 1 KiB on its way, and 2,000 of those are more than a second of that link. [One window for each pair of nodes](full-links.md) has taken its place.

To make the simulator meet the window, we shrank it to 32 bytes, and got wrong answers at once: an entry was full before its first write, which then
fell into two. That can't happen at the real size, or at 64 bytes, where 3,000 seeds passed.

## Seen, and left

- **Checkpoints come in step.** Nodes that start together checkpoint together, every 20 s, and p99 rises from about 33 to 45 ms
  in that second. So does the first merge of 16 segments, to about 55 ms for 20 s. Spreading them would move the slow writes
  and not remove them.
- **Ownership comes back all at once.** A node that returns gets its shards within a second or two, with 900 hub servers'
  handshakes. With a hot shard among them, writes waited 1.6 to 3.0 s, in two runs of three longer than for the failure itself. This misses the aim of 2 s.
  Handing shards back one at a time is the next thing to try.
- **The slowest machine sets the rate.** Equal work took 46 to 76% of a machine. The balancer evens out requests, and does not
  know that machines differ.
- **The balancer holds two sockets for each node**, about 980 at 480 nodes. Nothing else grew with the cluster.
