# Judging time by true time

The simulator's checks of [1.1.0's clock](wrong-clocks.md) had grown with it. Each new doubt in the product got an excuse in the checkers, and most excuses asked the node: a record might live on if its owner said that a jump was unproven.
A second checker then bounded that word. So the checks were as hard to follow as the clock, shared its mistakes, and five seeds failed for reasons that nobody could call a bug or an excuse.

For [the new design](time.md) they were written from its rules alone, before the product ran. [The list of checks](../internal/verify/sim/families.md#time) has their limits.

## The options

| Option | Verdict |
|---|---|
| Check only each erasure against true time | Records live 1 to 5 s in most seeds, and the rules allow 1 to 3. It would catch only gross errors. |
| Allow lateness by the sum of all faults | In most seeds some fault is nearly always under way, so nothing would be owed. |
| Play a model of the clock beside each node | It would be the product again. |
| **Hold each entry's odometer to true time** | It judges every life at once. Gain is bounded over any span. Pace is owed during a *spell*, while one owner has good links to half of the nodes, and the simulator knows that from its own links and processes. |

Results and erasures are then compared with the logged odometer exactly. That is the product's word, but it excuses nothing, as it has just been held to true time.
An entry is known to be made between the first send of its latest write and its first application, and each check takes the end that favours the product.

To check that a node tells no time without half of the nodes, each packet carries the latest moment of every node's life that its sender could know of. A graph of present links would not do, as rows are passed on over time.

## What they found

In the first product, by seeds and by the old stories, which were kept wherever the rules allow:

- On right clocks, a link that was slow one way put `now` seconds ahead.
- At a start, a right node that heard a slow one first told a time that was a whole outage behind.
- A machine that woke forgot that the others had gone on, and a recovery would have fenced six minutes short.
- An outcome could go a second early.

An old script on real processes found [one more](bugs/old-map-trusts-two-clocks.md), which the checkers excuse: they count half by each node's own map. A story covers it.
The stand-in clocks of such scripts had also stopped working, unnoticed. Nodes now go by the raw monotonic clock, which the stand-in did not reach, so its leaps and pauses were corrected away. It now answers that system call too.

## Wrong guesses

- A read was to show a deadline as of the latest entry that any replica had applied. But a follower can apply one before its owner does. It is now held to the last acknowledged write.
- Rest was to mean that no replica lacks an entry. With 19 idle shards that log the time, one always does, as followers hear of a commit late.
- Half of the nodes on right clocks were to keep the time right. Among four, a vote is of three if three are heard, so it takes a majority.
- A sound node was never to be ahead. But a wrong monotonic clock also dates the rows that its node passes on, and misleads others for a moment.

## What is not judged

Lateness outside a spell has no bound in the seeds, beyond that all goes in the calm. Stories bound it for failovers and outages.
A shard counts from its first entry, so if the time leaps before that, it takes an id to be as old as its `seq` says. That id gets no `original`, and a look-up works for that much less.

## The runs

51,000 fresh seeds ran on two builds, before and after disks were judged by ancestry: 10,000 with any clocks, 12,000 expiring, 8,000 ordinary, and the rest in the nine other families but forks.
One failed, as the simulator took a report from a paused node. Of 3,500 more, with any clocks and follow-ups or feeds, two failed once waits were excused for leaps. One was the shard's first entry, above.
In the other an owner's clock leapt while another node's was fast, which looks like a pause. Both are excused now.

The first 238 seeds of the sweep of load (`-sweep 238`) missed a limit in 49 runs before the new time, and in 54 with it. With room it was 7 in both.
Eleven missed only with it, six of them by under 5%, and six only before. That is about what chance does, but it does not show that the new time costs nothing without room.
