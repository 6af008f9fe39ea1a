# Settings, stale reads, near nodes and copies: an independent test

On commit 3de3eb4e, with real processes on four cores of a crowded machine. So counts mean more than waits.
No write was lost or doubled, no id was revived, and no stale read passed its bound.

## What ran

A checker of our own wrote over HTTP, deleted each history at every seventh write, and read from every node with a `max_stale` of 0 to 3 s.
It also retried and looked up old ids, sent and unsent. With proofs made to last three times too long, both it and the drill's audit failed, as they should.

| Trial | Result |
|---|---|
| Six nodes for 170 s, with `replicas` (2 to 6), `owner-zones` and `keep-outcomes` (0 s to a century) changed at random, under kills and pauses | 106,827 writes, 195,853 reads, of which 34,465 were behind, and 31,000 old ids: all right |
| From 1 replica to 3 and back under kills, and a disk from the time of 1 | All right |
| `replicas` changed in a drain of the only owner zone | 5 were refused, and 4 were reached. Other zones owned. |
| Settings changed on a rebuilt catalog, whose old majority then returned | They were lost, as [documented for edits](../details/nodes.md#rival-maps). |
| Settings changed in a restore | [Shards stayed closed](../bugs/fewer-replicas-leave-shards-closed.md). |
| 4 replicas, and a zone killed | [A third of the shards stopped](../bugs/four-replicas-lose-a-zone.md), and nothing had warned of it. |
| Bad values | Refused, but for [an overflow](../bugs/keeping-for-ever-overflows.md) |
| A drill of three regions of two nodes: TLS, 0.5% loss, `--max-stale 400ms`, 15 faults | A clean audit. Writes waited out a region's loss once moves had put two replicas of a shard there. |
| The same with one owner zone and no loss or moves, and 12 losses of a region | No write waited over 1.55 s. After one return in twelve one waited 0.68 s, where the target is 0.5 s. |
| `replicas` with 1% loss, after the fixes | A clean audit, and no wait over 0.45 s. The first try [made no fault](../bugs/drill-passes-without-its-fault.md). |
| A flood of stale reads | Writes went on, but [the reads were slow](../bugs/stale-reads-idle-an-overloaded-node.md). |
| A hub server 100 ms away, with extra connections, tokens of 5 s and a kill | 887,167 writes, right and in order. A renewal took 1.2 s, and 0.8 s with few calls in flight. |
| Java, Python and TypeScript, with real nodes 0, 20 and 40 ms away | All found the nearest, and stayed after a reset. After 25 s of silence there, all were home again within 30 s. |
| Copies at 2 MB/s, with the sender or the receiver paused, or the receiver killed | They kept to the rate, and exports stayed the same. A sender that was paused for 8 s lost its shard, which was then copied twice, as is known. |
| Pauses of over a cluster lease: one of two live nodes, all three, and both of two | The first two served within a second. The last waited for the dead node, as documented. |

**Not explained.** In one of eight starts, that hub server's first `Dial` had not returned after 90 s. The nodes had just been restarted with TLS, and we kept no logs, so they may not have come up.

**Not tried.** Thousands of clients that return at once, large copies over a lossy route, more zones than replicas, and the waking of pollers other than by running all this under light load.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| The simulator's `checkExpired`, `checkPace`, placements and marks | As strict where no setting changes. Where one does, only a story checks that a longer `keep-outcomes` holds for older ids, and `checkPace` does not hold a shard to a shorter one. |
| The planted bug of the slow node, and `thin-route-is-braided` with `--home a` | The same, by reading |
| The planner's world lets a change drop a replica | As strict: only one, and only above the wanted number |
| Another `--keep-outcomes` no longer stops a start | Right, as the map rules. The new test compares all settings. |
| The drill's `replicas` may take 2 minutes without progress | Looser than its first draft, but no promise names a time. Ours took 16 s. |
| Stale reads in the simulator, the audit and the ledger | As strict for strong reads. A stale read that shows a write before it was sent still fails. |
| The conformance proxy answers `/readyz` itself | The same for calls. But probes are neither counted nor shown to a real node, so no test there would see a storm of them, or one that a node refuses. We saw neither, without TLS. |
| A freeze that is hidden from all clocks can't be noticed | True: the replica's inputs are the same until its next packet. Only a round trip for each read would tell, and that is a strong read. |
| The fork guard passes over a removed node | Sound, by reading. That evidence was only in memory, so a restart dropped it too, and the replica must still be vouched for. |
