# Coming out of an outage

While a majority of a shard is away, writes pile up in the clients. They should be answered within 10 s of its return, and three audits in a row saw them wait 10 to 19 s.
Twice we called that a lack of capacity, and twice we were wrong: the capacity was being wasted. Clients dropped sound connections and shook hands all at once. One node with a cold cache owned every shard.
And a node that had just started spent its time on fresh memory. Mending those brought the wait after a 10 s outage, at half the best rate, from 19 s to about 8.
Each mend was a rule for one symptom, and together they made the system hard to reason about.

## First: the clients

### The problem

While a majority is away no write can be answered, and a backlog builds up in the clients. The promise of 10 s
should hold again from the moment that the majority is back. An independent audit saw it broken twice: by 12.2 s
after nine busy machines lost power, and by 10.3 s in a drill whose three nodes and load shared three cores of a crowded machine.

That drill's trace has every attempt. For the write that waited longest, counted from the end of the outage:

| Until | What happened |
|--:|---|
| 2.5 s | The returning node started. It takes 0.2 s when it has a processor. Clients were sending 20,000 attempts a second, for 2,500 writes. |
| 5.0 s | Elections, and catching up. |
| 8.2 s | The write was refused once more, after 4 s at a node. Others were being answered by then. |
| 10.1 s | **It backed off**, for longer than any younger write. It was then answered in 70 ms. |

Short drills on an idle machine showed nothing: 3 s. With everything on *one* core, the pattern came every time.

    taskset -c 9 waybill drill --duration 70s --seed 9551 --rate 2500 --clients 1000 --window 1m --faults amnesia-empty,amnesia-old

### What was tried

The longest wait for each fault of a run, with the 7 s of outage included. One run each, beside other work.

| | Longest waits, s |
|---|---|
| Before | 13.9, 14.1, 14.7 |
| The first answer ends all backoff; a smaller trickle of retries | 14.0, 15.3, 14.3 |
| That, and owners that never hold back for a slow link | 13.9, 15.4, 15.1 |
| The first change, and a ping before each late resend | 11.7, 14.5, 15.8 |
| That, and a starved node paces its rounds | 11.1, 14.3, 13.6, 15.5 |
| **As landed**: no extra pings, unread answers are not silence, and patience that grows (`amnesia-old` only) | 11.2, 12.9, 12.2 |

**The obvious fix did nothing here**, though it is right, and on virtual time it takes over a second off the last write.
The second guess, that owners were held back, was wrong too. The nodes' metrics showed that they had decided the whole backlog 2 s after
the outage, and then spent 3 s on copies. A response carries the time at which it was made, and the clients were getting to them 2.5 s later.

Counters in the library then showed why. In a Go process that is short of CPU, timers run promptly while goroutines that wait
for sockets queue behind them. So three pings "went unanswered" while their answers lay in the socket. In one recovery the clients gave up
about 900 sound connections, dialled again, and sent 20,000 requests once more, free of the budget. That made them later still.
The extra pings of the fourth row polled every 25 ms, and fed the same loop.

### The choice

- **A connection's reader has the last word.** Missed pings only cut its read short. If it then finds anything, the connection lives.
  In the next run about 700 connections were condemned, and 5 given up.
- **A late call is not resent while pings are late too**, as it or its answer is then in a queue.
- **Each further node gets twice as long as the call has waited.** A scanner used to change nodes every 1.5 s for as long as an outage lasted,
  with a TLS handshake and all its calls each time. In 20 s it now sends each call 6 times, not 15.
- **The first answer after an outage ends every backoff**, and refills the budget. So the trickle can be small: a few old calls wait at the nodes, and find out for the rest.
- **Backoff counts from the sending.** A call that a node kept for 4 s has waited enough.
- **A starved node is not idle.** Under a quarter of a core, a node did not pace its rounds at all, even if that was all it could get.

The first version also gave every call that was out another 1.4 s after such an answer. A review found that a scanner, whose answers are always far apart,
then took 2.8 s to leave a node that was cut off from one owner. Now only calls that the budget has kept waiting get that time.

`client/retry_test.go` has the tests.

### A storm of handshakes

None of that mended the nine machines. The audit cut their power three more times, and writes waited 11.3 to 13.6 s beyond the outage. The drill has no TLS, and so could not show why.
The machine that played 4,500 clients spent 42% of its time on handshakes, and opened twice the connections that it needed.

A node accepts connections for a few seconds before it serves. Each refusal sent a scanner to another node, and each connection that opened reset its backoff.
As handshakes got slow, it dialled beside them every 250 ms, which is meant for a paused node, and that made them slower.
On one machine, with nine nodes and two cores for the clients, it became a collapse: they began 4,000 handshakes a second, could finish 2,000, and gave up on each after 5 s.

| | Connections in the 15 s after the restart (8,500 are needed) | Back to normal |
|---|--:|---|
| Before | 49,000 | |
| Only an answer resets the backoff; a scanner stays 3 s with a node that is starting | 40,000 to 51,000 | not within 15 s |
| **That, and after four dials with no answer, a handshake gets 3 s before another starts** | 11,400 | after 7 s |

The first step alone was enough on fast machines, and it would have been easy to stop there. Only dials that a machine has accepted count for the second,
as those to a dead one cost nothing. A paused node can now cost a scanner 3 s, but only after four other dials have failed.

Some connections also stayed mute for 4 s and more, probably in TCP's own backoff. Their slow handshakes had set the pace of their pings.
Until a connection has echoed something, the client now goes by the round trip of the one that last served it.

On nine machines about as slow as those that had failed, three more outages then cost 7.1, 9.2 and 8.3 s. That keeps the promise, with little to spare.

### What is left

A backlog takes the time that the cluster needs to work it off. At half the best rate, with 2,000 shards, the longest wait after
all three nodes lost power was 3.5 s. After 7 s without a majority, and with one node to be refilled, it was 8.9 s: a million writes were waiting, and the last
of them stood behind the rest. **A longer outage at that load would pass 10 s**, and only spare capacity can help.

That last claim was wrong: the capacity was there, and [most of it was being wasted](#second-working-off-the-backlog).

    waybill drill --duration 55s --seed 77 --faults power-loss-all,amnesia-old --rate 110000 --shards 2000 --clients 6000 --window 1m

### Thousands of clients in one process

The next audit saw 11.8 s on nine machines again, and with two-core machines for the load, 20 s after an outage and 98 s with no fault at all. We blamed the slow load machines,
and that was half true. The drill now has TLS, and a scenario that stops all nodes for about 1, 15 and 1 s. On one machine it showed the failure at once.

    waybill drill --secure --scenario outage --nodes 9 --shards 2000 --rate 14000 --clients 4500 --window 1m --load-cpus 0-1 --node-cpus 2-10

Each client was polite, but they shared two cores. A handshake costs its client about 1 ms, and all were begun together, so all finished late together.
Those that passed their limit were given up with the work nearly done, and begun again.

| The longest wait after each outage, in seconds | First | Second | Third |
|---|--:|--:|--:|
| Before (`2847dba`) | 14.4 | 123 | ran out of file descriptors |
| Each dial queues for a turn, and is called off if it is not needed by then | 2.7 | 7.3 | 2.8 |
| **A client's search queues, and picks its node when the turn comes** (`be845d9`) | 3.0 | 6.3 | 2.8 |

These are single runs, and the last two rows are close. The middle one wasted about 700 handshakes, on nodes chosen seconds before. In `client/dial_test.go`, 4,000 clients on one simulated core make 4,000 handshakes, and made 11,501 without turns.

We did not build a limit for each address, which would punish a long round trip, nor a fixed rate of dials, which would suit only one machine.

**A second bug was behind it.** The socket and both handshakes shared one limit of 5 s, so a client whose round trip passed 2.5 s could never connect. That is a real scanner on a bad day, and also a starved process.
The limit now grows with the time that the socket took to open. It is the likely cause of the 98 s, but we could not bring that stall back:
with the load's process paused 85% of the time the longest wait was 1.9 s, and with 20% of packets lost, 5.1 s.

**What turns cost.** A dial holds its turn while it merely waits, for up to 0.5 s. So a process with more than 128 clients a core makes only 256 dials a second and core to nodes that are silent or far away.
On virtual time, 2,250 clients on one idle core took 2.75 s to connect with one node silent, against 0.25 s, and 8.1 s against 0.45 s when a socket took 0.45 s to open.
A scanner or a hub server is one client, and never waits for a turn. We took that over a collapse.

**What is left.** With one core for 4,500 clients at 7,000 writes a second, the load did not recover from the long outage before the next came. Resuming TLS sessions would save about a third of a handshake, and is not built.

## Second: working off the backlog

### The problem

An independent audit ran the drill of bad disks at half the best rate, where all before had run it at 2,000 writes a second. After each outage
of a majority, writes waited 13 to 19 s more, against a promise of 10. Refilling the lost disk took longer each time, until one missed its 90 s.

    waybill drill --scenario disks --seed 30126 --rate 110000 --shards 2000 --clients 6000 \
        --node-cpus 10-21 --load-cpus 22-31 --disk-size 12884901888

We had written that [only spare capacity could help](#what-is-left), and then guessed that the snapshots took it. They took 6%.
Each node's metrics, read every second, and profiles showed the rest. Of the two nodes that had to work off over a million writes:

- **One owned everything.** Only the node with the longest logs can win elections. It kept all 2,000 shards for 11 s, and then 1,359, since a shard went
  only to its first choice of owner. That node was at the end of its six threads while the other used one.
- **Its cache was cold.** Two writes in three had to read their head from the store, at 22 µs, which was 23% of its time.
- **Catching the other up took 7 s.** Reads of the log queued behind those thousands of heads, and went a few shards at a time.
- **It walked its parked calls** 40 times a second, which took 8%.

Together they decided about 100,000 writes a second for the first 11 s, which is less than was arriving.

### What was tried

The longest wait after each of the three outages had ended, in seconds. One run each, on a host whose speed varies. The outages last 9 to 15 s, as the drill copies disks in them.

| | First | Second | Third |
|---|--:|--:|--:|
| Before | 17.7 | 12.9 | 18.7 |
| Warm-ups, second choices of owner, log reads that wait for no heads, a quicker poll | 8.2 | 7.8 | 12.7 |
| The same again | 8.4 | 10.2 | 9.4 |
| The winner hands over before it serves, and hub servers ask for the map | 8.4 | 8.3 | 9.4 |
| **As landed**: repairs yield at once | 7.6 | 7.9 | 8.2 |

**A warm-up** reads a shard's latest heads in one pass, at about 1.5 ms a shard. A node's loads fall from 70,000 a second to 10,000 within two seconds, where that took twenty. It
comes after a reign's 16th load, so an idle shard never pays. Followers could keep a cache instead, but every write would pay for it twice more, and it would not survive a restart.
The danger is a head that is written, cached and evicted while the store is being read. A planted bug of that kind showed in only 2 of 20,000 seeds, until the simulator began its warm-ups at the first load.

**Second choices** made the two nodes equal, but only after the first had served for a second or two. By then it had warmed a thousand caches in vain, and told every hub server that it
owned everything. The new owners then had to search their disks for the ids in flight: 150,000 look-ups. So an election's winner now hands over before it serves at all.
It does not wait for the other node to be ready if the shard has no majority without it. Only an owner that was itself just handed the shard waits, so that two nodes with different maps can't toss it back and forth.

**Repairs yield.** Our first signal was the port's `swamped`, which takes a second to come on, and never came on a node whose share of the backlog was waiting at the other's door. Any wait at the gate in the last 1.5 s now counts.
One snapshot always goes on, and so do all that a shard needs for its majority. Without that exception, 200 such shards took 14 s in the simulator, and with it under 5.

**That was not enough.** The audit then ran small drills on starved machines, where a thousand clients fill no gate however far behind they are. Two broke the 10 s, with 10.2 and 12.8, and did so again beside
the old code, which passed. But it had run on other cores of that machine, which proved to matter, and further variants were too noisy to tell. The faster refill is a likely cause, and no more than that. So snapshots also go one at a time for 10 s after a node has started, or has refused a call for want of an owner.
Both drills then passed, with 5.2 and 7.8 s beside the old code's 9.5 and 8.5. The price is that a shard which stays without an owner slows all of a node's repairs.

Two nodes now decide 350,000 to 420,000 writes a second while a backlog lasts.

### What it cost elsewhere

The standard load is as it was. In three alternating pairs of `bench/trial 170000 15s`, p99 was 53, 41 and 37 ms before, and 47, 37 and 26 after.

**Hand-overs got slower.** A node that came back took 667 shards at once, and now warmed them all at once too, which is a second of CPU. Its return from a kill cost 236 ms, and a rolling restart 493, against a target of 500.
Warm-ups now hurry only while there is a backlog, which gave 110 and 417 ms. A node's shards also come back over 2 s.

That led to an older fault, which is not mended. In rolling restarts made back to back, a node is handed a thousand shards a second after it starts, and at times stalls as a whole: for 771 ms with the old code, and 707 with the new.

    waybill drill --seed 50121 --faults rolling-restart --duration 50s --window 1m --rate 110000 --shards 2000 --clients 6000 --node-cpus 10-21 --load-cpus 22-31

We first suspected hand-overs that fail, which cost 300 ms, but counted none. The node takes 280 MB of fresh memory in that second, which is slow on a virtual machine, and the two stalls that a profile caught showed that. Touching the
heap's pages five times as far ahead gave 395 ms in one run, and 338 without it in the next, so we dropped that.

### Filling an empty disk

| | The first four repairs, s |
|---|---|
| Before | 15, 25, 49, 87 |
| The sender reads each pack of texts once, not once for each event | 15, 23, 38, and no figure |
| 16 snapshots at once, not 8 | 9, 16, 27, 55 |
| The receiver sorts outside its lock, and commits at most 16 MiB at once | 9, 15, 28, 55 |
| **A snapshot gives up its place once it is streamed** | 6, 10, 18, 24 |

**The fourth row gained nothing by itself**, though the sorting was over half of the receiver's work. Timings showed a convoy. A sender's snapshots shared its rate, so all ended together. They then
waited together to be installed, for 0.43 s, while the sender idled. Places for streaming are now few, and taken in turn, and those for waiting many. The senders' 96 MiB a second is now the limit.
We did not measure the last row without the fourth.

A review found that this let a node with a budget of 256 MiB take 326. The places now follow the budget.

### Found on the way

- A node that failed while it was being profiled died instead of starting again: the profiler's signal outlived the `exec`.
- A damaged disk that was over half full could never have been repaired, as the old data stayed until the new was whole. It now goes early if it must, while every shard has an owner.
- The storm's missed target was the drill's own doing. It lacked the tuning that `bench` has, so its own garbage collector stalled all clients three times a second.
  We had blamed the trace writer. An audit matched the slow tenths of a second to the collections: a median p99 of 46 ms in those, and 16 ms in the rest.
  With the tuning, one of the few collections left fell 3.2 s after the kill, twice. The drill now collects as the storm begins, and has room for all of it.

### The same drill on a slower host

At `7100049` an audit ran `disks` on a host with a slower disk and slower cores. One outage cost 11.4 s more, a 2 s loss of all power cost 9.4, and the repairs left no time for the last fault.
Each node's counters, read every second, showed no single cause. Two nodes worked off about 330,000 writes a second, with 11 of the 12 cores busy. They took 2 s to start, and 3 s more to reach that rate.

| What we saw | What we did (`8eec929`) |
|---|---|
| After a loss of power almost nothing was answered for 10 s, just as long as the first search for damage reads 256 MiB a second. | That search slows down while clients wait at the gate, for up to 20 s, and makes up the time afterwards. |
| The first 3 s forwarded up to 150,000 writes a second. Hub servers still avoided the nodes that had refused them in the outage, and those were now the owners. | The first answer after 3 s without any ends all avoiding. |
| "One snapshot at a time" was one after another without a break. | While clients wait, a node rests four times as long as the last one took. |
| The senders of a refill mostly waited for their limit of 96 MiB a second. | It is 160. On a link of 1 Gbit/s, neither leaves much room. |
| A quarter of the log's replay went on first touching the heap's pages. | Another thread touches them meanwhile. |

With the first change alone, the scenario made all its faults, and the loss of power cost 7.0 s. But one outage still cost 10.05.
The other four were not measured one by one: the host's own changes of speed were larger than any of them. These are the waits beyond each outage of about 10 s, in the order of the runs:

    waybill drill --seed 30126 --faults amnesia-old --duration 75s --rate 110000 --shards 2000 --clients 6000 --node-cpus 10-21 --load-cpus 22-31

| All five changes, and a swamped node's turn of | Replies wait for | Seconds |
|---|---|---|
| 64 requests | every client | 8.4, 8.3 |
| 32 | every client | 8.5, 9.1 |
| 32 | none | 7.6, 6.3, 6.9 |
| 32 | clients that send copies | 6.2, 7.5 |
| 64, as in the first row | every client | 6.2, 7.0 |

The longest waits were scanners', so we guessed that long turns favoured the hub servers. The third row seemed to show that held replies were to blame. **The last row shows that it was the host.**
We kept turns of 64, and hold replies only for clients that send copies, as only there was a gain ever seen. [The audit](runs/audits.md) has the scenario's run with all of this.

Not tried: the Raft library took about a tenth of the processors meanwhile, probably because a follower that is being refilled keeps its shards off [the steady path](steady-replicas.md).

### What is left

An outage of T seconds at this load costs about 4 + 0.3 T seconds more. The 4 are a restart, elections, and two seconds of cold start. So **an outage of over about 18 s still passes 10 s**, and a shorter one on a slow host.
A warm-up reads at most 256 KiB of a shard. A snapshot of a shard with over a thousand checkpoints behind it reads its older texts event by event again.

## Third: what a cluster spends as it comes back

### The problem

At `8eec929` [an audit](runs/audits.md#findings) saw two outages cost just over 10 s more than they lasted: on nine machines that had lost power for 15 s, and in a drill on a starved machine.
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

### Memory is not free to touch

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

### Late is not a reason to wait

In the starved drill, about 200 shards got their first answer 6 to 9 s after the majority was back. We starved a drill far harder, with 90 busy loops on its 6 cores, and counted the replicas in each state twice a second.
Up to 1,700 leaders were waiting to catch up the one follower that they needed. A leader spared any follower whose echoes were over 0.3 s old, and with slow rounds all are, by the leader's own fault as well.
In the simulator, with rounds of 0.35 s, such a shard never recovered. `f4c64f6` has three changes:

- A follower that the majority needs is caught up however late it answers, unless its link is full.
- Late echoes keep a lease while any node is still catching up, as they did while one was lost. A node with an empty disk is live, but can take over nothing.
- A shard is not handed back to its preferred owner while that answers late.

We can't show that this was the audit's case, as its drill kept no such counts. With 64 busy loops on 8 cores, waits beyond the outage went from 38 and 40 s to 35 and 27.
**A machine that starved still breaks the promise by far.** A node took 12 s to start there, and a third of the nodes' CPU went on handshakes, probably for HTTP clients that give up after 1.5 s and connect again.

### What the audit found

On nine machines as slow as the last, the wait beyond 15 s without power fell from 10.2 s to 8.2. The three shorter outages cost 6.7, 5.9 and 8.8 s, where they had cost 6.6, 7.6 and 8.3. So the gain is far smaller than in our own runs.

On one machine the host withheld a third or more of the processors, and [nearly every drill failed](runs/audits.md#findings). Seed 50313 stayed behind for minutes, and the change to leases was a suspect.
So we ran its first faults six times side by side, beside busy loops:

    waybill drill --seed 50313 --duration 70s --faults cut-round,join,kill --rate 1000 --shards 2000 --clients 500 --secure

| The longest wait, outages included, s | 70 busy loops | 260 |
|---|---|---|
| `8eec929` | 3.4, 4.2 | 8.3, 6.7 |
| `a394395` | 3.3, 5.4 | 7.0, 11.9 |
| The same, without the change to leases | 5.4, 3.6 | 5.1, 14.3 |

None collapsed, so that neither clears the change nor blames it. The two longest waits are both the new code's, which may be chance.

### What failed, and what is left

- We ran three experiments side by side on separate cores, and each ran at about half speed. These virtual cores are not independent, and we lost those results.
- One run of `c51d555` failed: `amnesia-old` at 110,000 writes a second cost 19.2 s beyond the outage, in the host's slow hour. We have no profile of it.
  Minutes later, by the nodes' counters, the same backlog was gone after about 7 s, and after 9 with `8eec929`. That does not explain the failure.
- A node that starts refuses the whole backlog once, and the clients send it again: 230,000 refusals, which we put at 3% of the CPU. Holding them would slow the return of a single node.
- Handshakes are now the largest cost, about a fifth of the nodes' CPU in those 10 s.
- A node that started took the cluster's time only from a packet that came within 0.3 s. With rounds of 0.35 s in the simulator, it never served. After a second it now settles for one up to 1 s old, which is also the limit for a lease to begin.
  Its time can only be behind for that, and by under half the grace. The starved drills' logs don't point to this as their cause: half their starts had the time in 0.6 s.

### Found on the way

The audit's starved machine made a node panic as it stopped. A stream had joined its poller and been told to hang up, both within one pass.
It was closed before the poller had listed it, then listed, and closed again at the end. Nothing was lost, as the node had handed its shards over.
The poller now lists newcomers before it sends (`internal/transport/server/poller_linux_test.go`).

On the same host, `TestReadme` once got `NO_OWNER` for its second write, just after the cluster had started: a node took the owner for down while another still heard it.
That answer is allowed, and asks for a retry, but the README's `curl` makes none. It did not come again in 231 starts, and then it failed in CI. [A huge page was the likely cause](memory.md#when-a-page-of-memory-stops-a-node).
