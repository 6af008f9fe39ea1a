# When all disks are slow

A slow disk should only make writes slow. But when most disks took about a second to sync, shards stopped altogether, because every fixed time-out took slow for dead.
We could let time-outs follow measured sync times, or have nodes flag themselves as slow and give such nodes longer. We built the flag. With syncs of up to 1.5 s, the longest simulated wait went from 28 s to 2.6.
A *hand-over* here is Raft's leadership transfer.

The rules of this page have since been replaced by [one design](slow-is-not-dead.md).

## The problem

Drills on a starved machine had [waited for minutes](outages.md#what-the-audit-found), and we had put that down to processors, twice. Then we counted one drill's answers by the second.
For five seconds it answered almost nothing, while the drills beside it went on. Its nodes' logs showed all four saying, in turn, that their disks had stopped syncing.
The worst drill of the last audit had 189 such lines.

A slow disk should only make writes slow. In the simulator, with syncs of 0.75 s on average and nothing else wrong, writes waited up to 28 s.
Every fault that we had tested was of one disk, stalled for good, among quick ones. The simulator's random slow syncs came singly, and it judged progress only once they had stopped.

## Four causes

1. **A node gave up its shards to peers that were no better.** It called itself unfit once a request had waited 0.9 s. That includes the sync in progress, so steady syncs of 0.45 s were enough.
   Heartbeats now say whether a disk is slow, and a node is that quick to give up only if most of its peers are live and quick.
2. **A hand-over could fail for ever.** The winner of an election hands over to the preferred node, and allows 0.3 s. The successor must sync twice. The leader gave up and added an entry.
   The successor's request for votes then deposed it, but could not win without that entry. The old leader won again, and began again, as its back-off had ended with its term.
   A shard is now not handed back to a slow disk, a hand-over that must be made gets 2 s, and the back-off outlasts the term.
3. **A follower that was half a second late woke the Raft library.** A woken replica hears nothing until its own disk has synced, so the library found no majority and stepped down.
   A slow follower now gets 6 s, and a shard that needs a slow disk checks its majority half as often.
4. **Elections were given up before the votes were synced.** Such a shard's elections now get 4 s more, and answers to pre-votes, which promise nothing, no longer wait for a sync.

**We thought that we were done after the first two** (`2048ff2`). An independent check delayed every sync of real processes by a steady 1.2 s, and some shards had no owner for as long as that lasted.
Our simulated syncs took a random time, so sooner or later a try got through. For the same reason we had built the longer election, measured little gain, and thrown it away.

## The options

    go test ./internal/verify/sim -run TestOptions/slow-disks -options -v     # at 7308291

These are simulated waits, as the median and the longest of 3,000 writes, with elections in 30 runs. A run ends after 30 s. Syncs take a random time up to the figure shown.

| | All disks, 1.5 s | All disks, 3 s | 1.5 s, and the owner is killed |
|---|---|---|---|
| Before (`fa76e0c`, with the same stories) | 4.5, 28 s; 48 | 18, 30 s; 20 | 13, 30 s; 76 |
| **Now** | **0.9, 2.6 s; 0** | **1.8, 6.5 s; 0** | **1.1, 7.2 s; 30** |
| Without the first mend | 6.1, 26 s; 136 | 20, 30 s; 85 | 4.2, 18 s; 28 |
| Without the second | the same as now | the same | 1.5, 30 s; 75 |
| Of the second, only the lasting back-off | the same | the same | 1.5, 30 s; 68 |
| Of the second, only the 2 s | the same | the same | 1.2, 9.6 s; 45 |
| A late follower wakes the library | 1.1, 3.7 s; 0 | 2.8, 8.2 s; 0 | 1.3, 7.6 s; 30 |
| Raft's timers unchanged | 0.9, 2.3 s; 0 | 1.9, 6.8 s; 0 | 1.2, 9.2 s; 30 |

The lasting back-off gains little here. We kept it because it ends that loop whatever made the successor late, but no test fails without it alone.
[The audit](runs/audits.md) has the figures for real processes.

We did not build a limit that follows each node's own recent syncs. One slow disk among quick ones would then keep its shards, and slow all their writes.

## What failed, and the price

- The longer election broke `TestSplitVoteIsSoonRepeated`: 4.9 s. A replica that became a candidate in the same round as its rival's request arrived did not see that the vote was split.
  That race was old, and had cost 0.3 s. The replica now looks first.
- **A stalled disk may be left after 4 s, not 0.9.** On three nodes, it is enough that one peer has waited 0.3 s for its disk in the last 3 s.
- For those 3 s after any hiccup on a majority, an election whose votes are lost costs 4 s more.
- A failover needs about eight syncs in a row, so syncs of a second still break the 10 s. We had written that they would just hold, after one run at 9.6 s. The audit then saw 10.2 and 11.7 s,
  and 10.3 s with syncs of 1.5 s on two nodes of three and no failure, which we have not explained.
- **It did not mend the starved drills.** Their logs have almost no stalled disks now, but seven of eight still broke the 10 s. A process can take 8 s to start there.
- One flag stands for every degree of slowness. Timers that followed the measured time would cost less after a short hiccup.
