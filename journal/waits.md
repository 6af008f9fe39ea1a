# The longest waits

Five kinds of fault made writes wait longer than their limits: a rolling restart, a lost zone, a partial cut, a node's return, and a full cut. We traced each, and most of our guesses were wrong.
Two were the client's choice of node, one was a node that did not watch the owners that it forwarded to, and one was the backlog after the election. One we could not reproduce.
On 30 nodes the longest of those that we repeated went from 3.5 s to 1.5.

Five waits had missed their limits, and nobody knew why. We had a guess for most, and most guesses were wrong.
Unless said otherwise the figures are single runs, before at `a1ee5a6`, on a machine that had much other work.

## A rolling restart: the client had nowhere to go

One rolling restart had made writes wait 2.2 s. We guessed at a hand-over that timed out. Twenty in a row
(`waybill drill --faults rolling-restart --seed 7116 --rate 5000 --duration 100s`) missed the 0.5 s fourteen times,
by up to 3.95 s, and the slow writes had 6 to 9 attempts. A shard without an owner causes no retries, so it was the client.

A node that said "stopping" was shunned for 3 s, and three nodes restart faster than that. With all of them shunned, the
client kept the connection that it had, to the node that was stopping just then, and backed off ever longer.
Such a node is now shunned for 0.2 s (`aa2375f`). Fourteen restarts then took 2 attempts at most, and 0.08 to 0.30 s but for
one of 0.51 s, at a load average of 70.

That was half of it. Cuts that moved from node to node led to the same corner by way of `NO_OWNER`, in 7 attempts and 1.99 s.
Now the node that was shunned longest ago is forgiven when no other is left (`3e48021`).

## A lost zone: one dead node after another

A hub server left a silent owner after 0.8 s for any other connection. A third of those were dead too, and being idle had not shown it.
Four in a row make the 3.2 s that the fleet saw, and the tests' fake cluster gave the very figure. A scanner dialled at random, and
backed off after three tries. Among 20,000, some are unlucky nine times.

The map has always told clients of zones. They now prefer a zone with no shunned or unanswered node, and then a connection that has just
served them (`aa2375f`). Pinging all connections, or dialling many at once, would add work just when two thirds of the machines must do it all.

## A partial cut: only the client's time-out found it

A node has leases only with the few nodes that it shares shards with. Cut off from any other owner, it held a call for 4 s. The scanner
left after 1.5 s, and with thousands of them some chose another node behind the same cut: 3.1 s.

Now a node watches an owner whose answer is overdue, until it echoes. If it is silent for half a second while its followers
still hear it, clients are sent on (`d8cc269`). That takes about 1.1 s the first time, and under 0.3 s once the node knows.
A follower vouches only for a leader that it heard in the last 0.3 s. Otherwise a dead owner would pass for a cut during the rest of its
lease, and 5,000 clients would reconnect for nothing. Passing the call on through a follower would be quicker still, but is a second forward.

## A node's return: not reproduced

We blamed 900 handshakes and all shards coming back at once, and meant to hand them back one by one. But on 12 nodes of one core each, with TLS,
900 hub servers and a hot shard, a return cost 0.11 s. In the fleet's [record](runs/fleet/last-fixes/seconds.csv)
the seconds after the return have a normal p99, and a few lone waits of 1.5 s: the mark of a partial cut, not of overload. That return followed
a cut, and tunnels were known to come back late. So it was probably the wait above. That is an inference, and the hand-back is unchanged.

    NODE_CPUS=10-23 LOAD_CPUS=24-31 bench/fleet/cuts ./waybill

| The longest wait, on 30 nodes in a network namespace | Before | After (`31cb5f9`) |
|---|--:|--:|
| A hot owner loses power | 1.12 s | 0.85 s |
| It returns | 0.28 s | 0.11 s |
| One node is cut off from four | 2.18 s | 1.54 s |
| A zone is cut off | 3.48 s | 1.12 s |

On [twelve separate machines](runs/fleet/twelve-again/audit.txt) the four took 1.20 s (frozen first), 0.20 s, 1.02 s and 1.14 s. On [120 slower ones](fleet.md#the-second-fleet) they took 1.45 s, 2.34 s, 1.24 s and 43 s.

## A two-way cut: the backlog

We looked for a slow election, and logged every change of role in ten cuts at 90,000 writes a second. Each set of up to 1,000 elections was over
about 0.1 s after the lease. The rest of the wait, up to 0.8 s, was two nodes working off what had piled up meanwhile. So the wait
is a multiple of the lease, and only finding out sooner helps.

A shorter lease would depose owners that are only slow: see [leases](failover.md). But a paused or overloaded process still has a kernel that
acknowledges packets, and a machine that is cut off or dead has not. Links already gave up after half a second of such silence. Now they dial once
more, and if that too gets no answer in 0.1 s, the lease ends (`53b4388`). Pauses keep their whole second.

    waybill drill --faults cut --duration 50s --seed 2 --rate 90000 --shards 2000 --clients 6000 --window 1m --node-cpus 10-21 --load-cpus 22-31

| The longest wait of each cut | Seven cuts of over a second | Three of 0.6 to 0.75 s |
|---|--:|--:|
| Before, with the first fixes above | 1.19 to 1.90 s | 0.87 to 1.13 s |
| With the early end alone | 0.90 to 1.09 s, and the 1.99 s above | 1.06 to 1.19 s |
| At `31cb5f9`, which also has cheaper writes | 0.80 to 0.99 s | 0.82 to 1.23 s |

The price is that a machine which is wholly silent for 0.65 to 1 s now loses its shards.

## Moves: ticks, and then syncs

An idle cluster drained 14 replicas a second, and an emptied node took 84 s to be ready.

- An owner saw a new placement only at its tick, and so did the owner that it stepped aside for. Both now act at once (`8ea5088`).
  Draining one of four nodes went at 105 replicas a second.
- Each snapshot had a commit of its own, with several syncs. Those that wait now share one (`b6b6093`). An emptied node with 2,000 shards
  was ready in 3 to 4 s, and in 9 to 33 s with the disk and the cores crowded.
- That made the balancer go round up to ten times a second. Its surveys took a tenth of its node's CPU, and every round cost syncs. With 8 moves
  at a time, draining 12 nodes to 6 under load took 27 s, at a p99 of 93 ms for that minute. With 16 moves and a pause of 0.25 s it took 20 s, at 53 ms,
  though the disk had less other work then. Side by side on crowded cores, rebuilding a destroyed node took 68 and 45 s.

`bench/grow-and-shrink 90000 85s` then grew in 30 s and shrank in 15 s, at a p99 of 44 ms. Before that last step it had twice missed the
100 ms, with 168 and 195 ms. Other work kept the disk saturated then, and we did not separate the two causes.

## On the way: two uses of the wall clock

The simulator steps clocks, but has no tokens and no TLS. The first step on a real machine, an hour back, made that node refuse a token that was
a few minutes old as "issued in the future": 192 writes failed. A token is now refused for its times only if the wall clock and cluster time both say
so (`9450248`). Cluster time alone would lock out even the operator if that were ever wrong.

That let a node with a slow clock take an expired token. Refusing when either says so would bring the first bug back. But the node's own clock was
the wrong witness: heartbeats bring its peers' too. It is now the median of those that must agree with cluster time, so one wrong clock counts for nothing
either way, and mending most clocks ends a lock-out at once. While most clocks were slow, an expired token was still taken. Nodes [now know](wrong-clocks.md) which part of cluster time has surely passed, and refuse it by that.

Reading for that test showed that certificates were backdated by an hour. After each renewal, a scanner that was a day slow could not have connected
for 23 hours. They are now backdated by two days.
