# What a cluster spends as it comes back

## The problem

At `8eec929` [an audit](../docs/audit.md#findings) saw two outages cost just over 10 s more than they lasted: on nine machines that had lost power for 15 s, and in a drill on a starved machine.
We had twice called such waits a matter of capacity. But at its peak the cluster worked off a backlog of that size in 3 s, so we looked at the other seven.

    waybill drill --secure --scenario outage --nodes 9 --shards 2000 --rate 14000 --clients 4500 --window 15m --node-cpus 10-13 --load-cpus 14-16

showed the same on one machine, with waits of 11 to 20 s beyond the outage. Profiles of the first 10 s, and counters in the library, found four costs that are not writes.

| Cost | How large | What we did |
|---|---|---|
| The first touch of huge pages | 13 to 27% of the nodes' CPU, and nearly half of it while the host was short of memory | See below |
| A client looked at all its calls at every tick, and most ticks were for pings | 28% of the clients' CPU | Calls have an alarm of their own, and their time-outs share it (`2c01995`). That left 8 to 16%, so the sharing was made coarser, which was not measured by itself. |
| Pings, five a second on each of 8,500 connections that owed an answer, and the nodes' notices | By that sum, more packets than the writes need | A node with a backlog is pinged ever more seldom, down to once a second (`4cc1fb5`). It tells a waiting stream twice a second, not three times (`7748932`). |
| Routers walked their parked and forwarded calls at every poll | 5% of the nodes' CPU, and most of a starved node's rounds | Parking keeps its earliest deadline, and peers are found by index (`f4c64f6`). |

Checkpoints also come every 10 s and not 20, which halves the log that a node reads as it starts. A busy node's are set by size, and do not change.
**The price of fewer pings** is that a node which dies silently while it has a backlog is left after up to 1.6 s, not 0.8.

## Memory is not free to touch

A node with 30 MB of data had 340 MB resident a second after it started, and over half of its CPU had gone on that. This virtual machine hands free blocks of 2 MiB back to its host.
Taking them again cost 2 ms a megabyte, and 10 ms an hour later. Small pages cost 0.4 and 0.7 ms, probably as they come from scraps that were never handed back.
So the pages that [save a warm node 13%](memory.md#huge-pages) were the largest cost of a cold one.

| Option | Result |
|---|---|
| A small heap for 20 s after a restart (`4cc1fb5`, removed in `f68e09e`) | 330 MB a node where it had been 530, and first touches fell from 12 core-seconds to 7. Collections took 2 more. With the host short of memory, nodes still took 6 to 7 s to start. |
| No touching ahead | Not built. The same pages would be touched, but inside the rounds. |
| **Small pages for 15 s after a restart** (`f68e09e`) | Nodes started in 2 s on that host. A small heap would now cost more than it saves. |

Nine nodes on 8 cores were killed for 15 s, with 4,500 clients on 6 more. The runs were in the order of new, old, old, new, while the host was short of memory, which flatters the change:

| | Longest wait beyond the outage | The nodes' time in the kernel, in the first 10 s |
|---|---|--:|
| `8eec929` | Over 25 s in both, which is where the runs ended | 50 and 49 core-seconds |
| All of the above | 7.1 and 8.6 s | 19 and 18 |

Those figures come from a script that made only the drill's long outage. **The price** is that what a node touches in those 15 s stays in small pages until the kernel merges it,
by default at 16 MiB in 10 s. So a busy node may use a tenth more CPU for some minutes after a restart. We did not measure that.

## Late is not a reason to wait

In the starved drill, about 200 shards got their first answer 6 to 9 s after the majority was back. We starved a drill far harder, with 90 busy loops on its 6 cores, and counted the replicas in each state twice a second.
Up to 1,700 leaders were waiting to catch up the one follower that they needed. A leader spared any follower whose echoes were over 0.3 s old, and with slow rounds all are, by the leader's own fault as well.
In the simulator, with rounds of 0.35 s, such a shard never recovered. `f4c64f6` has three changes:

- A follower that the majority needs is caught up however late it answers, unless its link is full.
- Late echoes keep a lease while any node is still catching up, as they did while one was lost. A node with an empty disk is live, but can take over nothing.
- A shard is not handed back to its preferred owner while that answers late.

We can't show that this was the audit's case, as its drill kept no such counts. With 64 busy loops on 8 cores, waits beyond the outage went from 38 and 40 s to 35 and 27.
**A machine that starved still breaks the promise by far.** A node took 12 s to start there, and a third of the nodes' CPU went on handshakes, probably for HTTP clients that give up after 1.5 s and connect again.

## What the audit found

On nine machines as slow as the last, the wait beyond 15 s without power fell from 10.2 s to 8.2. The three shorter outages cost 6.7, 5.9 and 8.8 s, where they had cost 6.6, 7.6 and 8.3. So the gain is far smaller than in our own runs.

On one machine the host withheld a third or more of the processors, and [nearly every drill failed](../docs/audit.md#findings). Seed 50313 stayed behind for minutes, and the change to leases was a suspect.
So we ran its first faults six times side by side, beside busy loops:

    waybill drill --seed 50313 --duration 70s --faults cut-round,join,kill --rate 1000 --shards 2000 --clients 500 --secure

| The longest wait, outages included, s | 70 busy loops | 260 |
|---|---|---|
| `8eec929` | 3.4, 4.2 | 8.3, 6.7 |
| `a394395` | 3.3, 5.4 | 7.0, 11.9 |
| The same, without the change to leases | 5.4, 3.6 | 5.1, 14.3 |

None collapsed, so that neither clears the change nor blames it. The two longest waits are both the new code's, which may be chance.

## What failed, and what is left

- We ran three experiments side by side on separate cores, and each ran at about half speed. These virtual cores are not independent, and we lost those results.
- One run of `c51d555` failed: `amnesia-old` at 110,000 writes a second cost 19.2 s beyond the outage, in the host's slow hour. We have no profile of it.
  Minutes later, by the nodes' counters, the same backlog was gone after about 7 s, and after 9 with `8eec929`. That does not explain the failure.
- A node that starts refuses the whole backlog once, and the clients send it again: 230,000 refusals, which we put at 3% of the CPU. Holding them would slow the return of a single node.
- Handshakes are now the largest cost, about a fifth of the nodes' CPU in those 10 s.
- A node that started took the cluster's time only from a packet that came within 0.3 s. With rounds of 0.35 s in the simulator, it never served. After a second it now settles for one up to 1 s old, which is also the limit for a lease to begin.
  Its time can only be behind for that, and by under half the grace. The starved drills' logs don't point to this as their cause: half their starts had the time in 0.6 s.

## Found on the way

The audit's starved machine made a node panic as it stopped. A stream had joined its poller and been told to hang up, both within one pass.
It was closed before the poller had listed it, then listed, and closed again at the end. Nothing was lost, as the node had handed its shards over.
The poller now lists newcomers before it sends (`internal/transport/server/poller_linux_test.go`).

On the same host, `TestReadme` once got `NO_OWNER` for its second write, just after the cluster had started: a node took the owner for down while another still heard it.
That answer is allowed, and asks for a retry, but the README's `curl` makes none. It did not come again in 231 starts, and then it failed in CI. [A huge page was the likely cause](slow-pages.md).
