# Many small nodes

**The problem.** At one load a write cost 3.5 times as much on 12 nodes as on 3, and 186 µs on [120 small machines](runs/fleet.md).
The aim was 250,000 writes a second on twelve nodes of one core each, at a p99 of 50 ms. **They carry the rate, and miss the p99.**

    waybill bench --nodes 12 --rate 250000 --duration 17s --server-cpus 0-11 --load-cpus 12-31

Nine trial builds had a p99 of 188 to 428 ms, in one run each. The code before them applied only 213,000 a second, but that run met fresh memory and a host that withheld 13%, so it proves no gain.

Shortly before 1.2, all that was kept ran that command for 45 s on a quiet host, once. **The p99 was 140 ms**, the median 27, and a write took 39.7 µs. Eleven of the seconds met 50 ms, and each core was idle for 13% of the time.
Five more runs were to try spare processors, rarer collections, no huge pages and longer rounds. Their host withheld a fifth or more of its CPU, and they applied only 184,000 to 229,000 a second, so they decided nothing.

## What grows with the cluster

A round costs a sync and a packet to each peer, however little is in it. So the cost of a write goes by how few writes a node has for each round.

| For each write | 12 nodes of one core, 250,000 a second | 12 on three shared cores, 12,000 | 12 of two cores, 50,000, [not waiting](light-load.md) |
|---|--:|--:|--:|
| Rounds | 0.009 | 0.28 | 1.6 |
| Syncs | 0.009 | 0.26 | 0.31 |
| Packets sent to peers | 0.09 | 1.5 | 2.0 |
| Thread switches | 0.2 | 2.9 | 3.3 |
| µs of CPU | 41 | 190 | 206 |

A round needs three switches: its own wake-up, and the two halves of its sync. It had ten.

What a node does for its peers does not grow past about 24 nodes. It has links to 6 that share its shards, to about 16 that share its clock's table, and to those that it forwards to.
After a restart of 48 nodes each had 22 sockets, and sent 200 packets a second when idle. Only a node that has joined asks every other a question as it starts, once for each disk (`node/missed.go`).

## What was kept

**The rounds read the peers' links** (`peer/lend.go`). A packet that came between paced rounds woke a thread, which woke another, and then waited for the round anyway.
Now a busy link's socket gets a high `SO_RCVLOWAT`, so that the kernel wakes nobody, and each round begins with one read of it. The end of a connection still wakes its goroutine, so a death is known as soon as before.
A node that waits for nothing lends no link. Nor did one with over two cores, [until that was measured](busy-rounds.md).

By itself, in the table's second column, three runs each in turn on a crowded machine:

| | Before | After |
|---|--:|--:|
| µs a write | 189 to 197 | 183 to 188 |
| Rounds a second, as the time saved goes into more of them | 272 to 294 | 286 to 311 |
| Thread switches a round | 9.7 to 11.1 | 8.2 to 9.8 |
| Median, ms | 13.8 to 15.7 | 10.8 to 13.7 |

**The rounds read the quiet links too** (`peer/quiet.go`). In a large cluster most links carry a few forwarded calls a second. While any busy link is lent, the others are lent as one `epoll` set, which each round polls once.
We ran 60 nodes in [slowed time](news-of-owners.md#the-rig), at the fleet's 2,083 writes a second each. Half of the nodes had a prototype and half did not, and then the halves swapped, so that the machine's noise cancels. Each figure is one such swap.

| How the rounds find a quiet link's packets | CPU, against not lending |
|---|--:|
| They read every link that has spoken within 1.5 s | 8% more |
| **One `epoll` set, while the link's goroutine sleeps** | **3.4 and 3.0% less** |
| The same, and the socket's input is hidden from Go's own poller | 7.1 and 5.8% less |

We expected the first to save 8%, as an earlier rig on another machine had shown. But it makes about six empty reads for each write, each with cold caches.
The second still wakes the thread that sleeps in Go's poller. The third avoids that by editing the runtime's own registration, which it finds in `/proc`, so it is only [a patch](runs/hide-links-from-the-runtime.patch).
To get that gain properly, a link must own its socket, as a client's stream does. The code that was kept then took 3.8 and 4.1% less in the same way. None of this has run on real machines.

**A node keeps waiting once it has begun.** It used to stop below a fifth of a core, which is where waiting brings a node with 2,000 writes a second. It then made thousands of rounds a second until it was over that line again.
We saw that in the counts, and did not time the mend alone.

**One core waits for rounds, and hardly for clients.** A hub server sends it a request every 43 ms, so a wait for company finds little. These are single runs of the command above on a quiet machine.
All had three of Go's processors. The last column has the p99 of the last three seconds, which were calm.

| Longest delay, and round, in ms | µs a write | Median | Calm seconds |
|---|--:|--:|--:|
| 27 and 3, as before | 40.8 | 44 | 54 to 61 |
| 12 and 3 | 41.8 | 43 | 71 to 89 |
| 12 and 5 | 40.5 | 34 | 40 to 48 |
| 0 and 4 | 41.0 | 37 | 37 to 39 |

The host withheld 3% in the second and fourth rows. We chose 6 and 4.5, between the last two.

**So does a node of two cores that uses less than one.** Its processors are short because the kernel or the host takes them, and it has as few requests as one core.
On [120 machines](runs/fleet-1.2.md#the-first-fleet), switched every 5 s under one load, that took the p99 from 61 ms to 51.

**On one core a round yields as it ends.** The goroutines that send its packets and sync its log would otherwise wait for the replies to clients, and for up to 10 ms of overdue rounds.
That comes from a trace. The machine was too crowded to show a gain or a loss.

**A small machine makes its [huge pages](memory.md) slowly**, as an overloaded one does. That work came in bursts while the heap grew, and took a third of a core for seconds.
On one core at 30,000 writes a second, the p99 of the first three seconds went from between 65 and 248 ms to between 35 and 81, in two runs each. A write cost 1 to 2 µs more in the six seconds after.

## What lost

The builds with these switches are not kept.

- **More of Go's processors on one core.** We expected most from this, as a sync or a checkpoint holds the only one. With 1, 2 and 3 the p99 was 188, 280 and 347 ms, though the host withheld 3 to 4% in the last two. Background work already rests every millisecond.
- **A low priority for the threads of checkpoints and merges**: 341 ms against 347.
- **Four peers and not six**, with two copysets for each node. At 250,000 it saved no packet, as forwarded calls go to all eleven others anyway. At 12,000 it saved a fifth of the packets, and no CPU that we could see.
  A lost node's heirs would each get a quarter more and not a sixth, a refill would have four sources, and load would take twice the hops to spread over 120 nodes. It may still pay where packets go through tunnels.

Two more were only worked out. Sending late to the follower that the majority does not need would save about 30% of a small node's packets to peers, or 13% of all. But a write would then wait for one chosen follower, and not the quicker of two, and [stalls set the fleet's tail](fleet.md#a-quota-of-processors).
Rounds in step across nodes, with one in three for clients, would halve the syncs at the same wait, and save no packet.

## What is left

- **The cores are 85% busy**, so a stall of 30 ms takes 200 to work off. Two fifths of the busy time go to clients' sockets.
- **A collection** marks for 20 to 40 ms, every 10 s. The seconds with a collection or a checkpoint have a p99 of 130 to 350 ms.
- **The first ten seconds** are the worst, probably as twelve heaps grow and the caches fill.
- **Haste is dear on many nodes**, as the first table's last column shows. It uses only time that is spare.
- **Idle replicas' ticks** were left alone. All the lanes' timers took under 1% of a busy core with 500 replicas.
