# reboot-without-a-region-sinks-the-rate

**State.** Open. No answer was wrong. It showed before [the collector's fix](collector-keeps-an-overload-going.md), and has not been tried since.

**Found by** [a third of the target](../runs/target.md#in-format-9): 12 machines in three regions, with owners in two, at 133,000 aged writes a second.

**How it showed.** With one of those two regions gone, the other's four nodes owned every shard and just kept up. One of them then rebooted. The rate sank to 81,000 a second, and stayed there for 50 s after the region had returned, until the run cut all power. Writes waited up to 80 s.

**Cause, as far as we know it.** Two things met.

- The nodes had `--memory 1280MiB`, and up to about 18,000 connections each. In the backlog three of the four collected garbage three times a second, against once in three seconds before the faults, and made only 90 to 130 rounds a second.
- The returned region took little of the work. Its nodes logged that they were catching up, and none became ready in those 50 s, although two of them were over half idle. Their entries had to come from the four overloaded nodes.

We took no profile, so we can't say which mattered more.

**To try.** Repeat the run with the collector's fix, and with the target's memory. If the returned nodes still lag, an overloaded owner should feed first the followers that could take its shards.

**Test.** None. [A trial in the simulator](#on-one-machine) shows the late return of shards, but not the sinking rate.

## The likeliest cause

**This section is reasoning from the code**, apart from the table. No profile of the real run supports it.

The reboot only made the backlog. The rate was 113,000 a second until the region returned, and sank to 81,000 after that. So the return added work, and took none away.

1. **The return adds work at once.** Each owner had fed one follower. It now also reads the long log for the other, and sends that at twice its present load or more (`core/replay.go`). That takes processors and makes garbage, on nodes that were short of both.
2. **The replay follows the rate that is served, and not the debt.** The region had missed about 10 million writes in 81 s. At twice 81,000 a second, it has those after about 60 s, and all later ones after about two minutes. The run gave it 50 s. The more an owner's rate sinks, the later help comes.
3. **No shard moves before the last has caught up.** All shards take turns in one line (`core/fetch.go`), so they end together. And a shard goes only to a node that is ready as a whole (`isFit` in `shard/preference.go`). So `wouldRelieve`, which hurries shards home from an overloaded owner, has no shard to hurry.
4. **The third region can't help.** It has every entry. But a node outside the owner zones gets a shard only from an owner that calls itself slow, and more load excuses an owner's lag (`loadExplainsLag`).

If that is right, the cluster would have recovered by itself in one to two minutes. The collector's fix makes the first step cheaper, and leaves the other three as they are.

### On one machine

The simulator shows the late relief. We cut one of three nodes of `thinNode` off for 60 s under load, at commit cbd6d539, with one seed. The load is a share of what the other two can serve.
A simulated owner has about a thirtieth of a real one's writes, so `leastSpare` hides the effect unless it is made as much smaller.

| Load | `leastSpare` | The node is ready, and owns shards again, after |
|--:|--:|--:|
| 60% | 32 KiB | 5 to 10 s |
| 105% | 32 KiB | **35 to 40 s**, with no shard until 35 s |
| 105% | 1 MiB, as it is | 5 to 10 s |

The replay began slowly, as the smaller `leastSpare` also pays for its first reads. It then ran at three to four times the load, so the second step's estimate may be too long.
The rate did not sink. The simulator charges little for a replay's reads and decoding, and has no collector.

The sinking needs real processes, and we have not tried this:

1. Start three nodes in three zones, with `--owner-zones a,b`. Give each two cores of its own, and so little memory that its heap is cramped.
2. Pause the node of zone a for 80 s, as `bench/catch-up` does. Offer 5% more than the node of zone b then serves, which stands in for the reboot.
3. Wake the paused node. Record each second the applied writes, the owner's `long_log_replayed_bytes`, and the shards that each node owns. Take a profile of the owner.

The reasoning is wrong if the rate does not fall at the return, or if shards move before the replay ends. A second run with four times the memory tells the collector's share from the replay's.

### A fix to try

An overloaded owner should replay one shard to its end before the next, and begin with those that the returned node should own. It should hand each over as soon as that replica has caught up, though the node is not ready yet.
Relief would then begin in the first second, and each shard that left would free processors for the next. An owner with time to spare should still wait, as `TestANodeThatWasCutOffGetsItsShardsGraduallyOnceItHasCaughtUp` demands.
