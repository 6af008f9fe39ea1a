# slow-syncs-pass-ten-seconds

**State.** Fixed for syncs of up to 1.2 s, from format 4 on. Open for syncs of 1.5 s, and for a stalled disk beside a slow one.

**Found by** an audit, before 1.0.0.

**How it showed.** With syncs of 1 to 1.5 s on a majority, writes waited 10.2 to 11.7 s. A stalled disk could also be left after 4 s, where 2 are promised.

**Cause.** A failover was four steps in a row: the candidate's vote, the voter's, the new leader's first entry, and the write. Each waited for the sync under way, and then for its own.
A step came a round trip after the sync that ended the last, and so just missed the next.
A disk counts as stalled after four times its peers' *wait*, which is eight of their syncs.

**Fix.**

- A candidate asks for votes while its own is being synced (`consensus/ballot.go`). It counts none until that is done. A vote says what log it takes to win it,
  since the candidate may crash, and ask again in the same term with less.
- Once requests wait a second, a sync begins 20 ms after the last, so that the next step can join it (`core/sync.go`).
- An election keeps its time if disks slow down meanwhile. A node that has called its disk stalled no longer takes that back because its peers have slowed too.

These are the longest waits in the simulator, on three nodes at a tenth of their capacity, with the slow disks out of step. *Before* is one run, and *after* three:

| | Before | After |
|---|--:|--:|
| Syncs of 1 s on two nodes, and the third crashes | 9.9 s | 5.3 to 6.7 s |
| or is paused | 12.0 s | 5.8 to 8.2 s |
| Syncs of 1 s on one node, and another's disk stalls | 11.7 s | 5.3 to 8.4 s |
| Syncs of 1.5 s on two or three, and one fails | 15 to 19 s | 8 to 16 s |

On real processes, with every sync delayed by 1.2 s and one node of three paused, the longest wait went from 10.2 and 10.5 s to 5.9 and 6.8.

**What is left.** With syncs of 1.5 s a shard has an owner again after 5 or 6 s, or 4 s later if a disk has stalled. But every write then takes 3 s, a call is given up after 4, and clients' backlogs take
several such turns. Those calls are all answered `UNKNOWN` in time. Syncs that overlap, and an owner that begins before its first entry has committed, were not tried.

A stalled disk is still left after up to 4 s if half its peers are slow or away. Its followers go on committing meanwhile, but with syncs of 0.45 s on one of them, writes waited 2.4 to 5.7 s.
We tried four of the peers' syncs in place of eight, and then a cap of 1.75 s beside syncs of up to 0.5 s. Both made owners change when all disks turned slow at once, as one disk's first long sync looks the same.

Beside syncs of 1.5 s a stall costs 12.0 s. Leaving the stalled disk after 2 s made that 12.2 s, so the wait is not in noticing it.
The slow node also ends its own verdict then, as the stalled one is slower still. Keeping it spared 32 of 113 changes of owner, and no time.

We then tried the backlog, in one run each of the two failing tests ([the patch](../runs/slow-syncs.patch) is the last row):

| Longest wait, with syncs of 1.5 s | A stall beside one | A pause among three |
|---|--:|--:|
| As it is | 12.2 s | 10.8 s |
| Four times as much may be in progress | 12.2 s | 10.7 s |
| A call is kept for 8 s | 12.1 s | passes |
| Both, a stalled disk left sooner, and the slow node's verdict kept | 10.6 s | passes |

So admission is not the cause, and calls that are given up explain only the pause. None was kept: with calls of 8 s, two attempts no longer fit into 10 s.

**Cost.** Where requests wait a second, each sync is 20 ms later. A vote is a few bytes longer, and is asked for twice. Until `finalize`, a candidate waits for its own disk first, as in 1.0.0.

**Test.** `TestFailoverAmongBusySlowDisksKeepsTheTenSeconds` and `TestAVoteForALongerLogElectsNobody` in the simulator.
`test/known/slow-syncs-pass-ten-seconds` is expected to fail.
