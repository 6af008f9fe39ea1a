# copy-meets-only-new-disks

**State.** Open in part. A copy's disk is now kept apart whenever the two lists of terms overlap. What is left needs a copy that was not [detached](../operator-moves-catalogs.md#a-new-id-for-a-copy), and either over 32 elections since the copy or a copy from before format 6.

**Found by** reasoning about [ancestry](../ancestry.md), and then stories and seeds in the simulator.

**How it showed.** A shard is on n1, n2 and n3, and n3 is stopped. The three are copied, and the copies serve. The real shard moves from n1 and n2 to n4 and n5, and n1 and n2 get new disks. The copy of n3 comes back.
It follows n4. What came of that depended on the length of its log, as an independent test found:

| The copy's log | Then |
|---|---|
| ends before n4's begins | A snapshot takes its place. Answers are right, but the copy's history is gone, and nobody chose that. |
| has an index and a term of n4's | It applied the real entries on top of the copy's. It could then own the shard, and **answer from a history that never was**. |
| has committed further | It acknowledged the real entries unseen, so **a write counted as on a majority with one disk**. |

**Cause.** Marks are between disks. The two that had run in both histories are gone, and n4 and n5 have never seen the real n3.
A node that holds no replica and has rebooted counts as gone too, as it gives way to any mark. So in seed 6000000000009000929 a real replica took the place of a copy's.

**Fix, in part.**

- While one of the two is left, the copy waits for it (`shard/vouch.go`). In doubt, it waits for one that has left the shard only if that runs: seed 6000000000023000719 mixed two histories without that.
- A member's log begins after the entry that added it. So a replica whose log does not list n4 shares no entry with it, and drops any append that seems to fit (`shard/stranger.go`).
  The last two rows then become the first, once the real log is the longer. Until then the shard is short of a replica.
  Of 21 stories with logs of other lengths and terms, 14 broke a promise without the rule, and none with it, if the snapshot is allowed.
- A copy that had moved the shard too took n4 for a member of its own, or for one that it had removed. A member is now known by its disk, and one that seems removed is not heard.

**Second fix.** Each term has an id, and each summary lists its last 32 terms, with their first indexes (`shard/past.go`). Two replicas of one generation whose lists differ where they overlap have applied different entries.
Such a replica takes no snapshot from the other, does not believe that it was removed, and does not count its word. The two nodes ignore each other as in any fork, and `status` names them.

The id is a digest of the term's first entry of writes, which has a time and clients' ids. A random one would need an entry of its own in each term, which every reader of logs would have to know.
A term that began before format 6 is not listed, as its replicas had each applied another part of it by then.

The first try left a real replica unready: the copy's heartbeats had told it of a commit index that it never reached. It now forgets that.

**Cost.** Up to about 300 bytes in each summary, and so in each checkpoint of a shard, and about 30 in each question and word. A write pays two comparisons in each replica. We did not measure either.
A copy's replica that a snapshot used to replace now waits for an operator.

**Third fix.** After over 32 elections the lists no longer overlap, and that passed for agreement. A voter that none of its old peers' disks has weighed since its start now takes no such snapshot or removal (`lostWitnesses` in `shard/vouch.go`).
It names those peers as waited for, and `do-without` lets it go on. A sound replica pays the same wait if it was away for 32 elections, and all its old peers are down or have lost their disks. Its shard serves meanwhile, but with a replica less.

An independent test found two faults in that fix. A node that was only paused named no wait, so `do-without` could not end it: waits were listed only after a start or without an owner. This one now always is.
And a replica waited for nodes that had been removed. Like every other wait for a witness, it now passes over those, and those that are drained and off. That gives up the first row below, for the sake of plain replacement of machines.
The tests are `TestRunningReplicaThatNoTermLooksBackOnGoesOnWithLeave` and `TestReplicaThatNoTermLooksBackOnWaitsForNoRemovedNode`.

**Fourth fix.** Votes and appends name no id, so two histories that had added the same member could mix, though their lists differed. Seeds 6000000000024007472 and 6000000000026000510 of 11942f21 each told a consumer that its cursor was rewound.
A replica now compares lists with a member before it votes for that member or follows it, once for each pair of runs (`shard/compare.go`). It uses the question and the word that format 8 already has, so it works beside nodes of 1.3.0.
Those seeds no longer replay, so a story plays both cases: the member from the copy would follow the real owner, or would win a real vote.

A start costs each replica one exchange with each voter, in both directions. A replica asks at its next tick, so that a later election need not wait, and holds the last four requests that come sooner. Our first try held one, without its entries, and asked only once: a move could then take 1.6 s in place of under 0.5 s. A write pays nothing, as the fast path is not checked.
We did not measure the cost on real nodes. The simulator's default tests keep their limits on failover and load.

**Fifth fix, in format 9.** A voter that the copy did without has no mark against it, and yet it counted as a witness once the lists no longer overlapped. The disk now notes such a voter when it heeds it again (`Identity.Readmitted`), until its doubt has ended.
An outrun replica then neither follows that voter nor takes its snapshot, and waits for its other old voters or for `do-without`. Unlike "every old peer" below, that costs nothing unless the disk has done without a node.

**Left.** In each case a real disk has not seen the original since the copy, and the disks that ran in both histories are gone.

| Besides | Then |
|---|---|
| The replica's other voters were all removed, or drained and switched off. The history that did so has had over 32 terms since. | The snapshot replaces the replica's history unasked. |
| The copy last served before format 6, and the original has had under 32 terms since its upgrade. | The copy has no ids, and a snapshot replaces its history unasked. |
| The copy did without a real voter, and it is the copy that has had over 32 terms since. | The real voter has no note of that, so the copy's snapshot may replace its history. We found this by reasoning, and have not played it. |
| The copy did without a voter that stays, the original has had over 32 terms since, and the cluster has not finalized format 9. | The copy follows that voter. |

This is not a proof that nothing more can be done. A list of all terms would tell these histories apart, except in the second row. It would need a home outside the summary, which each checkpoint writes, and we did not build it.

**Tried.** Such a replica could ask for a snapshot at once. That heals sooner, but overwrites sooner too.

**Built, and left out: every old peer.** With [this patch](../runs/outrun-replica-needs-every-peer.patch) a replica hears nothing from over 32 terms ahead until all its old peers' disks have weighed it.
That mends the story of the fifth fix, and the simulator's other default tests pass. But in a story with no copy, n3 was away for 40 elections, n1 died, and n3 came back. The shard had no owner 75 s later, though a majority was up on sound disks.
One dead node must not stop a shard, so it is not in.

**Not built.** Votes and appends name no id. To check an append, a follower needs the ids of entries that it has not applied, and each append would grow.
To look back further, a list could hold only the terms that began after an unproven start. But only the leader knows that, so it would take a new kind of entry.
To wait for every former voter would be small, but a sound replica that has missed a move looks the same. It would then need an operator after each replaced machine, and not only after 32 elections.

**Way out.** Run `waybill detach` on a copy before it starts.

**Test.** `TestCopyWithALongerLogAcknowledgesNothingToNewMembers` and `stranger_test.go` in `internal/verify/sim`, and the planted bugs `fork-fits-*` and `fork-forgotten-with-its-witness`.
For the ids, `past_test.go` there and in `internal/engine/shard`, and the planted bugs `fork-of-new-disks-*` and `fork-leaves-a-false-goal`.
For the comparison, `compare_test.go` in the simulator, and the planted bugs `fork-of-a-common-member-unseen` and `fork-vouched-for-by-a-skipped-voter`.
`test/known/copy-meets-only-new-disks` plays the first and the last row of what is left, and is expected to fail.
