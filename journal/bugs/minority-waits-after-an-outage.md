# minority-waits-after-an-outage

**State.** No bug under [the new design of time](../time.md), but its first rule.

**Found by** reading the documents against the requirements.

**How it showed.** All five nodes are killed, and two start again. They are the majority of a shard, and answer `NOT_SERVING` until a third is back. No answer is wrong.

**Cause.** A node that starts takes the time from one that has kept it, or from the wall clocks of over half of all nodes. Two of five have neither, and can't tell how long the outage was.

**Fix, in 1.1.0.** None is built. The two have only these to go by:

| Source | What it breaks |
|---|---|
| Their wall clocks | If both are fast, a minority puts its shard's time ahead for good, and every node must follow that log. Two nodes on one machine, or with one time server, are fast together. |
| The time in their logs | It is behind by the outage. They would serve records past their deadlines and apply ids past their window, while the other three may be running, cut off, with the right time. Every client that kept the time would get `CLOCK_AHEAD`. |
| Their wall clocks, once a client's id bears them out | The client's clock may be wrong with theirs, or it may guess. After a pause, that [let a leap in](look-ups-let-a-leap-in.md), and was undone. |

No other source can exist. In one history all five were down for an hour. In the other the two were down for a second, their clocks are an hour fast, and the three run on, cut off. The two see the same in both,
and [the same calls need opposite answers](long-pause-stops-a-minority.md) as after a long pause.

After a loss of power the gain would be smaller than it seems: a replica whose machine has rebooted [waits for all of its shard's other replicas](../../docs/repair/node.md#shards-wait-for-an-absent-node) anyway.

**Now.** Fewer than half of the nodes now serve nothing, on purpose, and all three ways into this case end alike. Two histories look the same to those few: the others are down; or the others run, cut off, and an operator has
recovered the shard among them. To serve is right in the first, and gives stale answers in the second.

**Test.** `TestFewerThanHalfServeNothing` in `internal/verify/sim`.
