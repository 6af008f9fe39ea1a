# Sending for the turn

At 330,000 writes a second the port took 11 of a write's 33 µs, and 7.8 of those were the kernel's. The aim was to remove 2.
We counted every packet, and found none to spare: each request packet gets one reply packet, and no read finds nothing. So the only large lever is still how many requests share a packet.
**Once the owners got their calls in [one turn](one-turn.md), a packet spent half a lap waiting at the node. It now spends most of that time in its client**, where later requests join it.

## The count

One node on four cores had 45,000 writes a second, with the standard load's rate on each connection and a delay of 27 ms. This is one second of a build with counters, at 5c12b349.

| Streams | Requests | Of those, pings | Reads | Sends | Sends that left an answer to the same packet behind |
|---|--:|--:|--:|--:|--:|
| Hub servers, clean links | 39,402 | 3 | 14,187 | 14,006 | 17 |
| Hub servers, bad links | 4,677 | 331 | 1,923 | 1,825 | 5 |
| Scanners | 6,088 | 62 | 5,803 | 5,610 | 0 |

A hub server's packet held 2.78 requests, where 1 + λT gives 2.77. In a like run, 17% of all segments were bare acknowledgements, which is about one for each scanner's reply and for each tenth of a hub server's packets.
A scanner has no next request that could carry its acknowledgement, and on a large fleet a hub server has none either.

A send takes about 13 µs, and a read with its event 3. In a profile of the full load the send divides as follows, in µs a write. The run was in a backlog, so it had fewer packets than usual.

| | µs | Could a program avoid it? |
|---|--:|---|
| The receiver's TCP, and waking the receiver | 1.87 | It is the client's cost on a real network. |
| First touches of the file, the socket and their security labels | 0.40 | No: a program can't prefetch the kernel's memory. |
| Allocating and filling the buffer | 0.27 | No. The core that took the last acknowledgement has freed it. |
| Setting the timers for loss | 0.13 | No socket option turns them off. |
| TCP's and IP's own output, and the call | 0.94 | No function of it takes over 0.07. |

Accounting of memory, pacing and congestion control were each under 0.03, so we did not try `SO_RESERVE_MEM` or another controller. These lines are read from the profile, and none was tried.

## The design

The response to the first request of a packet tells how long after its reading the next turn came, and the lap. The client adds that to the time at which it sent the packet.
That is the last moment, by its own clock, at which the packet would still have made the turn. So it needs no common clock, and no estimate of the network's delay.
When it begins a packet, it works out which turn the usual wait would reach, and waits until a margin before that (`client/turns.go`). A packet that would be sent within the margin anyway is left alone.

With a lap L and a margin m, a packet gathers for (L − m)² / 2L longer on average. That is 3.4 ms with 12 and 3, and 2 ms with a lap of 9. The longest wait on purpose is the same as before.
A request that goes at once, as in a closed loop, still does. Only streams that ask for hints are told, since a scanner's calls mostly wait for another node's turn.
An older library skips the two fields, and an older node sends none. The turns keep a fixed beat for this: a late round no longer moves the later ones.

The risk is a packet that is later than its margin, and so waits for a whole lap more. One that was not stretched meets that too, with a chance in proportion to its lateness.

## What each change gains

*In turn* means one node with 42,000 writes a second, which shared four crowded cores with its load. Both changed their setting every 300 ms, for 36 s. Each row is one run.

| Change | What it gains | How that was measured |
|---|---|---|
| Sending for the turn | 0.478 packets a write against 0.525, and 0.8 µs less. The median was 22.5 ms against 22.75, and the p99 49 against 46. | In turn |
| The same, on three nodes with 44,000 a second in all | 0.472 and 0.466 packets against 0.529 and 0.518. The p99 was 4 ms longer, and the gain in processor time 0.4 µs and none. | In turn, in two runs, with turns forced on |
| The same, against a plain wait that is 3.4 ms longer | As many packets, with a median 2 to 3 ms lower, and a p99 of 51 and 59 ms against 58 and 71 | In turn, in two runs at 48,000 and 60,000, with the load on cores of its own |
| A reply does not wait for those of a later turn | Nothing on one node, whose answers mostly leave before the next packet comes | In turn |
| A round that has made many replies wakes the pollers | A median of 19.75 ms against 20.5, and a p99 of 35 against 36.75, for the same processor time | In turn |
| A pass counts its calls at once, replies stay in the stream's own memory, and short texts and the lineage are checked more cheaply | The pollers' own code took 3.76 µs against 3.92. | Two nodes side by side, at 24,000 a second each, without turns |

At full size on a quiet machine, 097668e6 ran with and without the sending for the turn. Each figure is one run of 16 s with a delay of 27 ms, and **the host drifted by about as much as the gain**.

| Writes a second | Without: µs, p50, p99 | With |
|--:|--:|--:|
| 330,000 | 23.3, 27.0, 40.9 | 22.4, 26.4, 42.3 just afterwards, and 24.4, 27.8, 44.0 some minutes before |
| 420,000 | 23.7, in a backlog from its warm-up | 22.8, 30.8, 51.3 |

So the gain is about 10% of the packets and up to 1 µs, for one or two milliseconds at the p99. **The aim of 2 µs was missed.**

## What lost

| Idea | Result |
|---|---|
| A hub server's requests for all three nodes ride in whichever packet is gathering, and are forwarded ([the patch](runs/riding-requests.patch) ran on an early form of the change that has forwarded calls wait at their owner) | Three nodes in turn at 44,000 a second took 1.7 µs more, and the median rose by 3 ms. The pollers saved 1.1 µs, and a forward still costs about 4. By arithmetic the full load would about tie, and a large fleet would lose. |
| A margin of 2 or 1.5 ms in place of 3 | It made 2 to 4% fewer packets. One calm run with 2 ms had the same waits. With 1.5 ms, the 90th percentile rose by 1 to 5 ms in all five runs. |
| The round reads the sockets once more before a turn ([the patch](runs/reading-before-a-turn.patch) applies to be3dec2e) | The median fell by up to 1 ms. The p99 fell by 1 and 3 ms in two runs, and rose by 7 to 15 in the three others. We suppose that a round which reads a backlog alone makes a stall longer. |
| A pass every 2 or 4 ms in place of 1 | In turn, the node used 1.19 and 1.15 cores against 1.16. Waking the pollers is not where the time goes. |
| No pass until 3 ms before a turn, unless there are replies | In turn, the scheduler took 0.25 µs less, which would be 0.1 at full load. The median rose by 0.5 ms. |
| Prefetching each stream just before its read or its send | The pollers' own code took 3.25 and 3.32 µs against 3.30, in turn. |
| A wait that ends sooner the more requests it holds | In a model it made at most 2% fewer packets than a plain timer at the same p99. It was not built. |

## What stands in the way

A pair of packets costs about 16 µs at full load, and each function in it waits for one or two lines of memory. Scanners send three tenths of the packets, and have no company at any wait.
The port's own code is about 3 µs a write, and no line of it takes over 0.1. What is left is a longer wait, or [another transport](port.md#the-kernel).
