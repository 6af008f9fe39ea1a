# copy-meets-only-new-disks

**State.** Fixed in format 9, at any number of elections. What is left needs a copy that was not [detached](../operator-moves-catalogs.md#a-new-id-for-a-copy), and a cluster that is still in format 8.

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

**Fifth fix, in format 9: all terms are kept.** Once 16 terms have ended, the owner logs them as one private record, a *page* (`shard/archive.go`). Snapshots carry the pages like any record.
A replica that is asked for its word by one far behind it reads back through the pages, and tells the three terms at which the asker's log ends. The comparison is then the usual one.
A replica that a snapshot or the news of its removal has outrun takes neither until it has had such a word.

That finds the fork whichever side is ahead, and whatever has become of the old voters. It also ends the third fix's wait for a sound replica, which now needs no operator.
It replaces an earlier rule of the draft, by which a voter that the disk had done without was no witness.

| Option | Verdict |
|---|---|
| A hash chain with exponentially spaced checkpoints | Not built. Two replicas can then compare only up to the last checkpoint that both have, and a copy that has run for a few terms forked after that. |
| Any other structure of a fixed size | None can work. The replica that is ahead must recognise each of its earlier states and reject any other, which is a test of membership, and takes some bits for each term. |
| A longer list in the summary | Not built. Each checkpoint writes every summary, so 1,024 terms on 2,000 shards would cost about 16 MB each time, and there would still be a limit. |
| **Pages in the store** | Chosen. An election costs about 8 bytes for good, and a checkpoint about 3 bytes a shard. A word costs one read for each 16 terms that the asker has missed. These figures are counted from the encoding, and not measured. |

A snapshot that comes before the word is declined and sent again. The owner's first heartbeat asks for the word, so that seldom happens.

**Sixth fix: a replica that no page reaches waits.** A copy that was over 32 terms behind at the upgrade could still be overwritten, or follow the real owner. But all nodes run when format 9 comes into use, so from then on the pages reach every sound replica.
One that they do not reach now takes no entry, snapshot or removal until the disks of all its voters have weighed it (`noteIfUnpaged` in `shard/archive.go`). It names the missing ones, even if they were removed, and `do-without` lets it go on.
That is the rule "every old peer" below, but only where no dead node can set it off. It costs an operator's command if a real disk from that long before the upgrade is put back, and one of its old voters is gone.

**Left.** In each case a real disk has not seen the original since the copy, the disks that ran in both histories are gone, and no page reaches back to the copy.
That is so until format 9 is finalized. The second row, and a replica that has no vote, stay so afterwards.

| Besides | Then |
|---|---|
| The replica's other voters were all removed, or drained and switched off. | The snapshot replaces the replica's history unasked. |
| The copy last served before format 6. | The copy has no ids, and a snapshot replaces its history unasked. |
| The copy did without a real voter, and one side has had over 32 terms since. | The side that is behind may follow the other, or take its snapshot. |

No later format can mend those. The terms are on no disk any more, so the replica that is ahead has the same bytes whether the other is a copy's or its own, left behind.

**Tried.** Such a replica could ask for a snapshot at once. That heals sooner, but overwrites sooner too.

**Built, and left out: every old peer.** With [this patch](../runs/outrun-replica-needs-every-peer.patch) a replica hears nothing from over 32 terms ahead until all its old peers' disks have weighed it.
That mends the story of the fifth fix, and the simulator's other default tests pass. But in a story with no copy, n3 was away for 40 elections, n1 died, and n3 came back. The shard had no owner 75 s later, though a majority was up on sound disks.
One dead node must not stop a shard, so it is not in.

**Built, and left out: set the data aside.** With [this patch](../runs/outrun-replica-is-set-aside.patch) a node whose replica can't be compared, and lacks some voter's disk, sets its data aside and is refilled. The copy then follows nobody.
But a sound replica in format 8 looks the same. In `TestOutrunReplicaServesBesideADeadVoter`, where no copy exists, the node gave up one of the shard's last two disks. `TestReplicaThatNoTermLooksBackOnWaitsForNoRemovedNode` failed too.
Only a whole directory can be set aside. To keep just the one replica would need a new kind of file, and a command that reads it.

**Not built.** Votes and appends name no id. To check an append, a follower needs the ids of entries that it has not applied, and each append would grow.
To wait for every former voter would be small, but a sound replica that has missed a move looks the same. It would then need an operator after each replaced machine, and not only after 32 elections.

**Way out.** Run `waybill detach` on a copy before it starts.

**Test.** `TestCopyWithALongerLogAcknowledgesNothingToNewMembers` and `stranger_test.go` in `internal/verify/sim`, and the planted bugs `fork-fits-*` and `fork-forgotten-with-its-witness`.
For the ids, `past_test.go` there and in `internal/engine/shard`, and the planted bugs `fork-of-new-disks-*` and `fork-leaves-a-false-goal`.
For the comparison, `compare_test.go` in the simulator, and the planted bugs `fork-of-a-common-member-unseen` and `fork-vouched-for-by-a-skipped-voter`.
For the pages, `archive_test.go` there and in `internal/engine/shard`, and the planted bugs `fork-far-back-is-not-asked-for` and `fork-from-before-the-pages-goes-on`.
`test/known/copy-meets-only-new-disks` plays the first and the last row of what is left in format 8, and is expected to fail.
