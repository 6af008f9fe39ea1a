# Less in flight

Short of room, [the sweep](load.md) missed a limit in a third of its runs. We thought that there was one cause: the queue forms in sockets, where a resend goes to the back.
We could have clients keep less in flight, have nodes read in a better order, or send hub servers round a node that is behind. We built the first, and found that it cures
one cause of five. Four small changes beside it let the same simulated machines carry 19% more. **At that higher load the sweep misses about as often as before:** 39 of 200 seeds, against 44.

Since 1.0.0 the window is [each link's own](bugs/slow-node-fills-the-window.md). [A time-out](bugs/overload-leaves-requests-unanswered.md) was tried in place of the shorter turns, and undone. A stream whose turn is shortened now gets the rest out of turn.

## Five causes

A seed now tells the way of its worst write (`TestSweep -seed N`). We should have had that from the start. Eighteen such stories, and a count of pings, showed these:

| Cause | What it looked like | What we did |
|---|---|---|
| Pings | In the first seconds of an overload, a node read as many pings as writes. A new link counted as lossy, so each scanner added three or four to its first late write. | A link is clean until it loses something. |
| The socket | A write was refused by a node that was cut off, and then lay unread at the next for 7.8 s. | A notice that requests wait halves the client's window. |
| Overtaking | A write went by another node than its predecessor, came first, was told `WAITING` after a second, and went to the back. | It follows its predecessor, or waits for its answer. |
| Small rounds | With 900 requests unread and 20 open, rounds still took half of the processors, for packets with little in them. | While an overload queues in the sockets, rounds wait for the next beat. |
| A slow return | A node that came back owned nothing for 2 to 4 s, and two nodes are under 80% of three. | If it is as quick as their owner, it has its shards in 1 to 2 s. |

## The numbers

    go test ./internal/verify/sim -run 'TestSweep$' -v -sweep 238 -only thin

That is 200 seeds. Any change deals new luck, so counts that differ by under 5 mean nothing. *Excess* adds up the seconds by which the worst writes passed their limits.

| | Seeds that miss | on a wait | on goodput | Excess | Writes |
|---|--:|--:|--:|--:|--:|
| Before | 44 | 32 | 20 | 58 | 4.55 million |
| Only a window | 46 | 26 | 24 | | 4.50 |
| Fewer pings, and no overtaking | 57 | 36 | 37 | 65 | 5.24 |
| Those, and a window (four kinds) | 48 to 58 | 24 to 29 | 33 to 41 | 31 to 48 | 5.2 |
| All but the window | 45 | 32 | 20 | 57 | 5.39 |
| All, and the window regrows in 8 s | 44 | 26 | 27 | 44 | 5.36 |
| **All, and it regrows in 4 s** | **39** | 25 | 21 | 46 | 5.36 |

**The bar moves.** The sweep's loads are shares of what the code under test can carry. Without the pings, three `thin` nodes carry 2,035 writes a second in place of 1,714,
and two nodes gained less than three. So the third row is a better system with a worse score. We kept the measure, as an operator would fill the room too.

**A window has a price.** Scanners have four in flight and can't give way, so what the hub servers leave goes to them. After a fault the scanners crowd onto the nodes that stayed.
Such a node then serves few hub servers, whose windows fill with its calls while other nodes stand idle. That is why the quicker regrowth won.
A window that grew with answers, as TCP's does, took too long with syncs of 0.5 s: goodput fell to 55%. This one grows with time.

On real processes, three nodes on three cores of an 8-core virtual machine, in turn:

    waybill bench --rate 230000 --duration 13s --window 1m --server-cpus 0-2 --load-cpus 3-7

| | Thousands applied a second, from 6 s on | p99 in the last second |
|---|---|---|
| No window, no waiting for the beat | 122, 126, 128 | 10.9, 11.4, 10.5 s |
| The window | 125, 122, 120 | 8.9, 8.8, 9.1 s |
| The beat | 137, 120, 126 | 9.8, 10.7, 10.5 s |
| Both | 132, 135, 123 | 8.4, 8.2, 8.5 s |

Waiting for the beat was also switched on and off every 4 s within a run. It gave 4% less, 4% more and 2% less, with two shared cores, three shared and one each. So **it gains nothing on three nodes**, which send few packets.
It is there for a fleet, whose time goes to packets. In the simulator two such nodes carry 1,950 writes a second with it, and 1,580 without. That was not measured on real ones.

## Tried, and not kept

| | Result |
|---|---|
| A hub server sends through another node while the owner says that it is behind | Seven of eight hard seeds still missed, and one fell to 16% goodput. |
| On a full link, the shard with the oldest write goes first (three ways to tell which) | The best took a lost zone with slow links from 4.5 s to 3.8, of 3. Within a shard, entries still leave in the order of the log. |
| An overloaded owner gives shards back at once, and a hub server with a backlog redials at once | No better than a shorter probation, and two rules more |
| A probation of 1 s for every node | A disk that works twice a second got its shards back before it was found slow. A script caught that. |
| The first notice after 0.1 s; a longer gap after the first ping; a ping's wait in the queue not counted | No gain |
| Notices ever further apart | 46 seeds against 45, and a death would be noticed later |

## What is left

The queue is in order only within each client, as a node sees when a write was sent and not when it was issued. The design that would put all in order is for the node to name an age,
and for every client, scanners too, to hold each write until it is that old. That is a feedback loop whose news reaches a scanner once a second. We did not build it.

Scanners never go back to a node that has returned, until their connections break. That would cost each a handshake, in the middle of an overload.

## Long laps of the port

With the window in place, one of the audit's scenarios collapsed: 900 hub servers at 300% on three slow nodes (`-run TestFindings -findings -only crowded`). Nobody had run it since.
Each stream had a full turn, so a lap of the port took over 7 s. Clients took that for a node that talks and answers nothing, left, and sent everything again elsewhere.

| | Least goodput | Attempts | Longest wait | Longest in a socket |
|---|--:|--:|--:|--:|
| Before | 7% | 2.19 | 67 s | 23 s |
| The window stays shut while a call is 3 s old | 17% | 1.45 | 52 s | 18 s |
| **A turn halves for each second that its stream has waited** | 55% | 1.03 | 44 s | 37 s |
| Both | 55% | 1.02 | 35 s | 26 s |

The ideal queue waits 20 s. We kept the shorter turns, which end the collapse. None keeps the 10 s, as these clients have 30 s of work in flight before they hear of any trouble.
On the 89 thin seeds at 100% and more, 29 miss with shorter turns and 27 without.

We also tried a client that sends nothing more on a link whose node is behind, once a call there is 1 s old. Of the 200 thin seeds, 44 missed with that and 44 without.
