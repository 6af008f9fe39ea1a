# What a round costs without its calls

## The problem

A round takes an overhead *F*, and *c* for each call. Admission aimed for rounds of 10 ms, so calls got the share (10 ms − *F*) / 10 ms of the node, and next to nothing once *F* passed 10 ms.
[A node with many peers got there](bugs/many-peers-pin-admission-at-32.md). A node with dear calls has the same long rounds at the same floor, and there the limit is right. One round can't tell the two apart.

## The options

| Option | Result |
|---|---|
| A floor that rises with the last round's length | 1,659 of 5,500 hot writes a second. Dear calls then lengthen rounds without end. |
| Feed hot shards after a full round too | All 5,500, but only for a hot shard. Spread load keeps the cliff. |
| Leave the time of sending out | All 5,500. Every other fixed cost keeps the cliff, and the fleet's hosts withheld 20 to 30% from a hot owner. |
| Take the shortest recent round for the overhead | Not built. Under a backlog all rounds are full, so the estimate would follow its own result upwards. |
| **Halve the limit for a few rounds, and see how much time stays** | All 5,500, with waits of 0.2 s. Chosen, as it needs no list of what is fixed. |

The first three figures are an independent tester's.

## The rule

Once the rounds' limit has kept calls waiting for ten rounds' time, nine rounds admit half as much. The line through their mean and that of the rounds before gives the overhead, and the estimate moves half of the way to that.
A full round then lasts three times the overhead, but at least 10 ms, and its calls take at most a heartbeat. A node without a queue runs no trial.

A trial goes down and not up, so that it can never make a heartbeat late. Work that comes at a steady rate, such as a follower's, shrinks with the rounds, so it alone is not taken for an overhead.

## What went wrong on the way

These are from the package's own rig, with an overhead of 70 ms and calls of 50 µs.

- **A lone hot shard got 22% of the node.** It may have half of a round, and what it was fed on top stayed at 20 ms. It now gets at least the other half too.
- **Trials followed each other at once,** and the limit could not grow between them. Hence the ten rounds' time.
- **Scaling the limit by the round's length converged slowly,** as the calls are a small part of that at first. With the overhead subtracted, the calls had half of the node after 4 s and not after 6.5.
- **A first round of 1,024 dear calls was cut short as a pause,** with all its work counted. That looked like an overhead for many seconds. Its work is now cut by the same share.

## What it costs

Three nodes of one core each were offered 130,000 writes a second, in turn on a crowded machine. 1.4.0 served 104,800, 110,300 and 106,400, and this build 105,900, 110,900 and 95,100.

## What is left

An overhead above 50 ms leaves the calls less than two thirds, though never nothing. A sudden overhead of 70 ms takes about 4 s to be allowed for, and one of 18 ms under a second.
