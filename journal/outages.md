# Coming out of an outage

## The problem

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

## What was tried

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

## The choice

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

## A storm of handshakes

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

## What is left

A backlog takes the time that the cluster needs to work it off. At half the best rate, with 2,000 shards, the longest wait after
all three nodes lost power was 3.5 s. After 7 s without a majority, and with one node to be refilled, it was 8.9 s: a million writes were waiting, and the last
of them stood behind the rest. **A longer outage at that load would pass 10 s**, and only spare capacity can help.

That last claim was wrong: the capacity was there, and [most of it was being wasted](backlog.md).

    waybill drill --duration 55s --seed 77 --faults power-loss-all,amnesia-old --rate 110000 --shards 2000 --clients 6000 --window 1m

## Thousands of clients in one process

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
