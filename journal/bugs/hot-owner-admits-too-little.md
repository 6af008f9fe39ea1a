# hot-owner-admits-too-little

**State.** Its known causes are fixed, and [the fleet no longer sinks with its hottest shard](../fleet-after-the-mends.md). That shard [still can](hot-shard-has-no-machine-with-room.md). No answer was wrong.

**Found by** [a run on 120 machines of two cores](../fleet-in-turn.md#the-ten-minutes), whose hottest counter had 5,500 calls a second.

**How it showed.** The counter's owner was paused for 20 s. Its heirs had at most 10% idle time, and never worked off the backlog, so writes waited up to 19 s. A zone was then cut off.
From about 50 s after the pause the whole fleet's rate sank, from 250,000 writes a second to about 90,000, although the median node was a quarter idle. The longest wait was 83 s. The load ended 15 s after the zone's return, and the backlog took about 30 s more to drain.

**Cause.** We have no metrics from those owners, so the first three steps come from one machine. They may not be the whole cause, as a higher floor did not help there.

1. Admission lets in as many calls as rounds have lately served in 10 ms, and at least 32 (`perRound` in `admission/limits.go`). That takes a round's whole length for the cost of its calls.
2. On a starved node, packets and a follower's repair make a round last 40 to 100 ms whatever it admits. So the limit falls to its floor, and the node serves 300 to 1,000 calls a second. The fleet's hot owners logged rounds of 64 and 74 ms.
3. The oldest ids go first, and those are copies that the woken node has forwarded. So almost no new write is decided.
4. A hub server has 256 calls in flight, and sends the counter 5.5 a second. So writes that do not end fill its window in 46 s, and all its other writes wait behind them. That fits the time at which the fleet's rate began to sink.

**On one machine.** Three nodes shared two cores with twelve spinning programs, under `bench --rate 1000 --hot-rate 10000 --hot-direct --hot-writers 900`. We paused the hot owner for 7 to 10 s.
When that node woke, the heir's `admission_per_round` fell from 600 to between 32 and 50, and `writes_decided_total` rose by about 100 a second for 3 s.

These are the most writes that waited at once after the node woke, in thousands. The machine was crowded, and no run had a wrong answer.

| Nodes | Library | Each run |
|---|---|---|
| 1.3.0 | 1.3.0 | 15, 36, 15, 26, 12, 13, 61 |
| 1.4.0, in turn with the row above | 1.4.0 | 57, 39, 27, 59, 33, 52, 55 |
| 1.4.0, at other times | 1.4.0 | 44, 13, 28 |
| 1.4.0 | 1.3.0 | 51, 126, 17, 15 |
| 1.3.0 | 1.4.0 | 10, 38, 95, 53 |
| 1.4.0 in format 8 | 1.4.0 | 26, 34, 24, 35 |
| 1.4.0 with [a floor that rises with the last round's length](../runs/rising-floor.patch) | 1.4.0 | 29, 9, 59, 49 |

1.4.0 had the larger backlog in six of the seven pairs. The other rows vary too much to say whether the nodes or the library are to blame.
The rising floor gained nothing, and it fails `TestRoundsStayShortWhateverACallCosts`, as dear calls then lengthen rounds without end.

**Fix.** The first two steps are [many-peers-pin-admission-at-32](many-peers-pin-admission-at-32.md), and the third is [woken-owner-floods-its-heir](woken-owner-floods-its-heir.md).
A failover at such a rate also [stalled on its refusals](dropped-refusals-stall-a-failover.md). Each of those pages names its tests.
