# A minority's clocks set the time

*Superseded by [the design of time](time.md). This page tells of 1.1.0.*

Two nodes of five had clocks that were a day fast, and came back from an outage 3 s before the others. They started cluster time between them,
the others adopted it, and a record with 12 hours to live was erased. The cause was that "the median of the wall clocks" meant the median of those
that a node happened to hear. It now means that of all the cluster's nodes. An outside review found it; the same steps now leave the time off by 0 s.

## The rule

A node that hears only some clocks does not know the median, but it knows two bounds: the latest time that a majority *of all nodes* has reached, and the
earliest that a majority has not passed. With fewer than a majority heard there are none. Time starts at the lower bound, and is steered only when it lies outside them.

| Option | Verdict |
|---|---|
| Wait for a majority, and take its median | Two fast clocks and a right one are a majority of five, and their median is fast. |
| A majority of the nodes that share shards with this one | In a large cluster that is a handful, which one bad time server can cover. |
| Wait until a majority agrees | One dead node and one wrong clock would keep three nodes down for good. |
| **The bounds, and 4 s for more nodes if they are far apart** | A minority can never put the time ahead. |

A node asks all the others for their clocks only while it has no time, or while those that it hears are 0.1 s off its own time.

**The price.** After an outage of all nodes, nothing is served until over half of them are back, even if some shard has its majority. And if some nodes stay away while a
few clocks are slow, time starts from those, or from the log if that is later. That direction keeps things for longer, and loses nothing.

## Siblings

- **Steering** had the same flaw. Fast clocks that held a shard's majority and heard nobody else pulled the time ahead by 1%, logged it, and so pulled everybody: 14 minutes a day.
- **The median that tokens are judged by** was also that of the heard. It now uses the bounds.
- **An HTTP answer from a starting node** gave that node's own wall clock as `now`, after waiting 2 s. We had added that to satisfy our own auditor, which wanted `now` in every answer.
  A client would stamp ids from it. It is now left out, and the auditor allows that for `NOT_SERVING`. The stream, gRPC and `/v1/time` never gave it.
- A node that adopts a running peer's time trusts no wall clock, and was left unchanged. [That was a mistake](wrong-clocks.md).

## Why the tests missed it

The simulator stepped clocks and started nodes cold in thousands of seeds, and so made this very jump. But its checker *excused* every jump at a cold start of two or more nodes:
we had written the limit of the code into the check, and not the limit in the docs, which spoke of most clocks. The stories in `sim/clocks_test.go` hold cluster time to true time,
and the seeds now allow a jump only if most clocks were ever ahead.
