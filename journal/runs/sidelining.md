# An independent test of sidelining

It ran on commit 643564b2, with three real nodes on six cores of a crowded machine, and mostly `--replace-after 3s`.

| What ran | Result |
|---|---|
| 329,000 writes while a node was cut off: flapping, a kill at its return, a full or empty disk, and disks put back to before and amid the sidelining and the return | No wrong answer. |
| 2,000 shards at 10,000 writes a second | No wrong answer. As all sidelined, p99 stayed under 21 ms. The median went from 4 to 8.5 ms and stayed there, and a node's CPU halved. That fits [a burst that set the nodes pacing](../light-load.md). Waits of 240 ms 11 s later are not explained. A reboot then cost 3.6 s, and the return 59 ms. |
| A recorded load under cuts, stalls and losses of power | Its checker failed 394 times, all on keys with a time to live. It knows nothing of deadlines that an outage puts off, which is the likely cause. Two later runs passed [the checker that does](recorder-batches.patch). The old one failed the second of those records in the same way. |
| The catalog after a put-back disk | [The map split](../bugs/sidelining-splits-the-map.md). Fixed. |
| `status`, while a node can't be reinstated | It blamed a reboot, and warned of a loss. Fixed. |
| The two losses that the design admits | Both show: [after a recovery](../bugs/old-disks-spare-the-survivor.md), and [after `do-without`](../bugs/left-out-disk-vouches.md). The second also follows a start on an empty disk. |

In the shards' code we read of no other unsafe use of [an acknowledgement from before a disk went back](../bugs/old-disk-applies-replaced-entries.md). The catalog's Raft has no such guard, and relies on marks.

## Changed tests and proofs

- `TestAnOldJumpRevivesNoId` and `TestCopyMeetsAMemberThatIsNewer`: as strict.
- `checkExpired`: looser only for look-ups of untimely ids, and rightly.
- `noteFork`: right. It also excuses entries that later replace an uncommitted tail.
- `meetRehearsal`: looser than its proof needs. One shard with any sidelined voter keeps clients from all, even if that voter's disk is among those that return.
- Reads after `bench --then restart`: nothing is weakened, but a deadline that came too early would pass.
- `TestManyFailoversPutOffADeadlineByLittleEach`: not as strict. Its limit went from 200 to 500 ms a restart after failures. That is inside the documented 2 s, but no longer tests the tenth or two that a failover is said to cost.
- The wait, and both new cases of what no store survives: the histories look the same. But they do so only because of sidelining, so they are its price, and no law.

A second reader judged two later changes, by reading alone:

- `TestCopyOfAStoppedNodeCondemnsNobody`, changed after one failure: as strict on data, with the same time limit, and its loop of `do-without` now also needs a route to the shard. It no longer fails if a node names no wait for a moment and then needs leave again. The nodes still do that, so the command now repeats its leave until no node has begun to wait for 2.5 s.
- `TestManyFailoversPutOffADeadlineByLittleEach`: stricter than at 500 ms alone, as the 3 s after each kill must now cost under 100 ms. It does not check that a new owner has logged the time by then. The whole restart's limit is still looser than the first 200 ms.
