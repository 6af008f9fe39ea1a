# reboot-without-a-region-sinks-the-rate

**State.** Open. No answer was wrong. [A patch](../runs/early-relief.patch) brings the shards home much sooner, but its gain in the rate was not clear enough for the release.

**Found by** [a third of the target](../runs/target.md#in-format-9): 12 machines in three regions, with owners in two, at 133,000 aged writes a second.

**How it showed.** With one of those two regions gone, the other's four nodes owned every shard and just kept up. One of them then rebooted. The rate was 113,000 a second until the region returned.
It then sank to 81,000, and stayed there for 50 s, until the run cut all power. Writes waited up to 80 s. That was before [the collector's fix](collector-keeps-an-overload-going.md), with `--memory 1280MiB`.

**Cause.** The reboot only makes a backlog. The return then adds work to owners that have no processor to spare, and takes none away for a minute or more.

1. **The return adds work at once.** An owner reads the long log for the returned follower, and sends that at twice its present load (`core/replay.go`).
2. **No shard moves before the last has caught up.** All shards take turns in one line (`core/fetch.go`), so they end together. And a shard goes only to a node that is ready as a whole (`isFit` in `shard/preference.go`).
3. **The third region seldom helps.** It has every entry. But a node outside the owner zones gets a shard only from an owner that calls itself slow, and an owner that lost half of its processors did not do so in two runs. Its load probably excused it (`loadExplainsLag`).

**Test.** `bench/relief` shows it on real processes. `test/known/reboot-without-a-region-sinks-the-rate` shows the second cause in the simulator, and is expected to fail. The patch has two stories for the simulator, with four planted bugs.

## On one machine

`bench/relief` runs three nodes, of which a and b own the shards and have one core each. It pauses a for 40 s, and wakes it.
A profile of b on a crowded machine shows no single new cost after the return. Reading the long log took 9% of its core, the collector 7%, and Raft's general path 8%. Serving the clients' sockets rose from 10% to 23%, as b fell into overload.

We ran these on a quiet machine, old and new in turn, with four such clusters side by side. Node b alone served about 65,000 a second.

| Build | Offered | Served a second in the 30 s after the return | The longest wait, s | Node a has its first shards, and all, after |
|---|--:|--:|--:|--:|
| Commit 8eace91f | 64,000 | 47,600, 38,300, 42,500 | 14.5, 20.7, 16.8 | over 40 s |
| With the patch | 64,000 | 54,500, 51,100, 46,000 | 10.6, 15.0, 15.7 | 2 to 4 s, and 20 to 22 |
| Commit 8eace91f, six runs | 76,000 | 40,500 to 46,800 | 26.9 to 30.9 | over 40 s |
| Without the slower catch-up of 3fa6c95f | 76,000 | 46,000, 42,400, 42,500 | 27.0 to 29.4 | over 40 s |
| With the patch | 76,000 | 51,300, 42,900, 49,500 | 25.3 to 28.1 | 3 to 4 s, and 20 to 22 |
| With only the patch's order of replays | 76,000 | 46,700, 45,700, 49,700 | 26.7 to 29.3 | 2 to 4 s, and 20 to 22 |
| With only its early handover | 76,000 | **32,100, 33,000, 35,200** | some were never answered | over 40 s |

**The slower catch-up is not to blame.** An overloaded owner replayed at twice its load before that commit too, and the figures without the commit are the same.

## The patch

An owner replays first the shards that the returned node should own, and one to its end before the next. An overloaded owner hands each over as soon as that replica has caught up, though the node is not ready yet. A node whose disk is late refuses.
The patch passed the simulator's thorough tests and 4,000 fresh seeds. We left it out for these reasons:

- It gained 19% at the lower rate and 10% at the higher, and the ranges overlap. No run had worked off its backlog after 40 s, because b still served the scanners' sockets and replayed its own shards.
- The early handover alone was worse than no change in all three runs, and we don't know why.
- The order alone did as well as the whole patch. A paused node probably calls itself ready too soon, so this rig does not test the handover. The simulator's story, which restarts the node, needs both halves.
- The other shards wait longer for their replay. If the long log barely covers the absence, they could need snapshots. We did not measure that.

**With the fixes for [a round's overhead](many-peers-pin-admission-at-32.md) and [a woken node](woken-owner-floods-its-heir.md)**, the return still sinks the rate. These ran in turn on a very crowded machine, at 40,000 writes a second, and show no difference.

| Build | Served a second in the 30 s after the return | The longest wait, s |
|---|--:|--:|
| 1.4.0 | 29,800, 39,400 | 16.7, 4.0 |
| With the fixes | 35,500, 35,600 | 7.0, 12.5 |

## On twelve machines

These are [the runs of 1.4.0](../runs/target.md#in-140). Region a was away for 82 s, and a machine of region b rebooted meanwhile. Each ran once.

| | 4 GiB, with a backup and a consumer | 1280 MiB | 1280 MiB, with the patch |
|---|--:|--:|--:|
| Applied a second while the region was away | 132,000 | 133,000 | **71,000** |
| The same after its return | 134,000 for 73 s | 132,000 for 55 s, and then down to **38,000** | 188,000 for 55 s |
| The region owned its first shards after | about 40 s | about 65 s | 5 s |
| It owned its share after | about 70 s | about 115 s | about 25 s |
| Collections a second on an owner, after the return | 0.4 to 0.6 | 1.2 to 1.4 | 0.6 to 1.6 |
| Writes audited | 74,893,261, none wrong | 28,579,789, none wrong | 26,453,382, with [an alarm that clocks probably raised](../runs/target.md#two-audits-raised-an-alarm) |

**The return alone no longer sank the rate, but the owners stayed at their limit for over a minute.** In the second run a host began to withhold 58% of one owner's machine in that time.
That owner kept its 500 shards, as region a was not ready and region c was not asked. Waits passed 39 s, and 20,161 writes had no answer when the load ended. The other owners fell idle, probably because the clients' places were full of writes for that one.

**The third run can't be compared with the second.** One owner's host withheld 34 to 44% from the start, and the cluster was behind before the cut. The load never sent 2.3 million writes, and waits reached 90 s.
We take that for the host's doing, as no replay ran yet, but one run can't clear the patch. After the return the shards came home in a quarter of the time, and the cluster worked off its backlog at 260,000 a second.

**To try.** Explain the early handover's loss, with a rig that cuts the node off. Then let an overloaded owner whose host starves it give shards to the third region.
