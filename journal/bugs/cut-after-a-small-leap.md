# cut-after-a-small-leap

**State.** Fixed, but for a remnant.

**Verdict** of [the independent check](../proofs.md). Three real attempts have failed, and are told below. A fix is possible only if the backup holds up writes.
Two programs that share nothing write to two shards, and no packet passes between the two owners meanwhile. In one history the first owner's clock is ahead, and its write came first.
In the other the clocks are right, and its write came second. Both logs are the same, whatever they record, so a cut is safe only if it has both writes or neither.
Under steady load every cut falls between some such pair, unless all owners hold their answers while it is marked. [That was turned down](cut-is-of-no-moment.md), as it stalls all clients every two seconds and does nothing for `--at`.

**Found by** an independent test of [the fix for the order in a cut](cut-is-of-no-moment.md).

**How it showed.** An owner's clocks leap by 1.8 s, or those of the last two nodes by 25 s, and the leap stays in a shard's time. A client writes to that shard and then to another. A restore has the second write without the first.

**Cause.** The client's order is carried by `now` and `seq`, and each link of that gave up at half a second or a second: the answer, the library, and the next owner's wait.

**Fix.** In `owner/early.go`:

- A new write waits until its shard's time is at most half a second ahead, so a leap reaches few clients.
- An outcome's `now` passes on a leap that is in the log.
- A write whose `seq` is ahead, by however much, waits until then, or until all nodes have been heard since it came and no log has a later time than its owner's. One silent node is made up for by 3 s.

The Go library keeps its seqs above any outcome's `now`, until the wait would be so long that it takes a new identity.
The other three at first held on to a time for only 5 s, though a few that were paused together may have leapt by 33 s. They did not know the window, and a fixed longer hold would make ids that a cluster with a short one refuses.
Answers over HTTP now give it in `Waybill-Window`, and they hold on for 5 s and a thirtieth of it. Only new ids go by that time: a token's end and an outbox's look back go by the latest.

If they have heard no window, as through a gateway that drops the header, they take the default one.

**What is left.** No library remembers a leap across a restart of its program, and an id without a lineage waits for 2 s at most. So [no cut is put inside a leap](cut-after-a-leap-without-a-lineage.md) either.
But a step of under a second passes for a slow round, so the stopwatch counts it and no log shows it. That leaves a program that restarts within such a step, and steps that add up to over 2 s before another node is heard.
A write does not wait while its shard is further ahead than a leap can put it, as after a start on slow clocks that missed its log: that could take minutes.

The few can't prevent it themselves, as they see the same after a real pause. If they leave the pause out of their time, a write that follows one on the other side is logged before it.
If they wait it out before each answer, every write takes as long as the pause, until a majority is back.

**Built, and left out: half a second is a leap.** [This patch](../runs/half-a-second-is-a-leap.patch) mends the story with a step of 0.8 s. But one of 0.4 s still swapped the writes around a cut,
and real pauses of 0.6 s now put deadlines off by as much, so `TestFaultsOfEachNodeInTurnPutOffNoDeadline` failed. Any bound has a step just below it, which its node can't tell from a slow round.

**Built, and left out: doubt a step of half a second.** [This patch](../runs/doubt-half-a-second.patch) still counts such a step in the node's uptime, so its peers' stopwatches lose nothing.
Only its own stopwatch leaves out what the vote does not bear out, and so the log shows the leap. That mended steps of 0.6, 0.7, 0.8 and 0.95 s, but not those of 0.3, 0.45 and 0.52 s.
The same test failed again for real pauses of 0.6 s.

**Built in part, and left out: note what a vote refutes.** A leap and a real pause differ at the next vote. In [this patch](../runs/note-what-a-vote-refutes.patch) a node notes the times that it has told and that most rows then contradict. No stopwatch or deadline changes.
We played the story 30 times for each size, on 5 and on 10 nodes:

| The leap | Swaps, of 60 | Known when both writes were answered | Known later | At worst after |
|--:|--:|--:|--:|--:|
| 0.1 s | 60 | 0 | 0 | |
| 0.2, 0.3, 0.5 and 0.8 s, each | 60 | 0 | 60 | 0.18 s on 5 nodes, and 0.32 s on 10 |

So the note lowers the bound from a second to about a heartbeat, but it always comes after a cut could have been made. Each pass of a backup would have to wait for a vote at every node that has just had a slow round.
Those are the starved nodes that [already put cuts off](stalled-shard-puts-off-cuts.md) in a large cluster, so we did not connect it to the backup. Nor would it close the bug: an owner that is killed before that vote leaves the two histories above.

**Cost.** After such a leap the shard takes no new write for up to 2.5 s, or 33 s by default if a cut-off few had gone on. Clients that were told of it wait as long on other shards.
A client whose own clock is fast waits for a heartbeat or so at each write, and for 3 s while a node is down. While two are unheard, as they usually are in a cluster of over nine, it waits for its `seq`, and gets `CLOCK_AHEAD` after 3.5 s.
After a real step back of up to 35 s, by default, the three libraries are such clients until the time has caught up, as Go's is.

**Test.** `TestALeapKeepsAClientsOrderInACut` and `TestAFastClientIsServed` in `internal/verify/sim`, and `owner/early_test.go`. `small-leap-ends`, `large-leap-ends` and `leap-ends-behind-a-gateway` in `clients/conformance`.
`test/known/cut-after-a-small-leap` shows the restart after a step of 0.8 s, and is expected to fail.
