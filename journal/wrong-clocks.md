# No one clock is believed

*Superseded by [the design of time](time.md). This page tells of 1.1.0.*

[The first fix](minority-clocks.md) made the median of the wall clocks that of all nodes. It still took every monotonic clock for right, and
any logged time, or any running peer's, for the truth. An independent test then slewed, stepped and suspended one node's monotonic clock, and
erased records with it. The package `engine/clock` has the rules, and `sim/wrong_clocks_test.go` the stories.

## What a node knows

| | How it is kept | What goes by it |
|---|---|---|
| Cluster time | The monotonic clock, steered by 1%, and put back to the majority's if it strays by 0.5 s | `now`, a shard's time and horizon, new deadlines |
| What has surely passed | The latest time that a majority has read, and seven eighths of the short steps since; less any gap | `EXPIRED`, erasures, dropping outcomes, a token's end |
| What has surely not | The later of cluster time and most wall clocks, plus [what it was ahead of them](bugs/recovery-on-mended-clocks.md) before a start; unknown while those are tied, or if they went back meanwhile | A recovery's fence |

The horizon can't wait for proof, as ids are stamped with cluster time. It need not: to shut an id out destroys nothing. While the id may still be young,
a retry gets what a look-up would: its result, or `NOT_APPLIED`, `NEVER_ARRIVED`. If it may just as well be 1.2 windows old, neither that nor `EXPIRED` is safe, and it gets `UNKNOWN`. A look-up still answers.
We first gave the result there too, and the drill rightly called that a broken promise.

A gap of over 2 s between two rounds, or shorter ones that add up to that while no majority is heard, may be a leap, and a wall clock that gains that much may mean a suspension. The node then holds new calls, and finds the time as if it had just started.
That takes a heartbeat, or less. `CLOCK_BOOTTIME` [tells a suspension from a step](bugs/all-suspended-then-restarted.md), but not the pause of a virtual machine, so these rules do not rest on it.

A node no longer jumps to every logged time. It does so only for over 3 s, if most wall clocks agree or the shard would refuse most ids, and counts that as a gap.

In a cluster of over nine nodes, where not all hear all, the majority that bears a running node out is of those that it hears, and at least five. A start still needs most of all.
Five can be cut off and go wrong together, so they prove no more than a second beyond what [a roll call](bugs/five-clocks-leap.md) of all nodes has borne out.

## Time that nobody witnessed

Each node logs the time once a second. At a start of all, the stretch from there to what the wall clocks say is a **gap**.

| Option | Verdict |
|---|---|
| Don't count it | Every outage would put cluster time back for the clients, and leave it behind for a hundred times as long. |
| Serve nothing until an operator confirms it, or for a while | Every ordinary outage would be longer. |
| Serve records that may have expired | A write to one would be erased with it. |
| **Count it, but destroy nothing by it yet** | Only ids and records that it would expire wait. |

They wait for an eighth of the gap, and 10 minutes at most, so an outage of 80 s stays within the 10 s that are promised. No outcome is dropped until the cluster has run for a window.
Whatever part of the gap most wall clocks deny by then, if that is over 3 s, stays denied, across restarts, until the 1% has steered it away. What they have borne out [stays believed](bugs/outage-doubted-again.md) unless they deny it, and for tokens even then.

## What can't be done

- **Fast clocks that nobody mends.** Take two clusters with the same disks. One was down for a day. The other was down for a second, and its clocks are a day fast. Every node sees the same in both, for as long as the clocks stay so.
  The first must erase a record with 12 hours to live with no operator, so the second does too. Only the delay can be chosen.
  The same goes for `EXPIRED`, unless every long outage were followed by a whole window of `UNKNOWN`.
- **Slow clocks at a start of all.** No disk knows how long the outage was, so time resumes from where it stopped. A client that went on counting is ahead by that much.
- **A fence, if every clock has gone back unseen,** and by less than the survivor's absence or the backup's age. Nothing that is left [knows how far the lost nodes got](bugs/recovery-on-mended-clocks.md), so the operator has to say.
- **New tokens after fast clocks were believed.** They are [the same as expired ones](bugs/late-mended-clocks-refuse-new-tokens.md) after clocks were stepped back.
- **A tie.** With one of three down, neither of the others can tell whose clocks are wrong if each one's two agree. They take the earliest time that has not surely passed, so a slow one can hold the time back until the third returns.
  A node that starts beside only one other, and whose wall clock is later, can't tell whether that one slept. If a second wall clock agrees with its own before it has heard a majority of running nodes, the time jumps, as over a gap.
- **A cut-off minority that holds a shard's majority** can't tell that from the others' death, and goes on. If its clocks are slewed, that shard's time gains. It erases and expires nothing by that,
  unless they gain over a seventh, which Linux lets no time daemon do. If the shard gains half a window, all nodes follow it, as over a gap. [So do the few themselves](bugs/echo-proves-a-minoritys-gain.md).

## The price

- After an outage of all nodes, a record whose deadline, or an id whose end, lies within the gap's length before now answers `UNKNOWN` until the delay is over, [as far as the gap came after its start](bugs/new-record-waits-for-old-outage.md). A write to such a record holds up its client's later ones to that shard, and a follow-up those behind it.
- While half or more of the nodes are not heard, the same holds for the last eighth of that time, [without a bound](bugs/half-down-holds-follow-ups.md).
- When running nodes jump, as at the end of a tie, the ids that they stamped have not aged. For a window, ids get their outcomes where `EXPIRED` may be owed, and for `--keep-outcomes`, outcomes are kept longer by the jump. [So are records](bugs/end-of-a-tie-erases-records-early.md) whose deadlines were set while the time may have been behind.
  A start of all counts as such a jump, as far as [the time may have been behind](bugs/start-after-a-tie-expires-ids-early.md) before it.
- A node that is paused for 2 s serves again only once a peer that is sure of the time, or a majority, is heard. A few that were
  [paused together](bugs/paused-pair-never-serves-again.md) go on after a second, if their pauses add up to a thirtieth of the window at most. [Longer ones stop them](bugs/long-pause-stops-a-minority.md). If it was a leap, their time is ahead by it until they hear the others. It counts as lead.
- After a start on fast clocks that are then mended, new records outlive their time by what is left of the error. So they do if slow clocks are mended, the time jumps, and most then go back again: the nodes see the same.
- Heartbeats are up to 110 bytes longer while their sender has doubts, and the log takes a dozen bytes a second. Both need format 4. Before `finalize`, a start of all has no gap, and a starting node can't tell a peer's doubts or the size of its map.

## Why the tests missed it

The simulator's monotonic clocks only drifted, by 0.5%, and its check measured the window against the fastest node, less every jump at a start. Every third seed now gives a minority
clocks that slew, leap and sleep. The check goes by the sound nodes and by true time, and excuses a jump only if most wall clocks were wrong, and have had their time to be mended.
It holds to true time also an id that was stamped while a minority held the time back. [The page on the simulator](../internal/verify/sim/families.md#time) lists what is excused.
