# copy-meets-only-new-disks

**State.** Open in part. The case that showed it is fixed. What is left needs a copy that did without a node or made the same move, or the removal of all of a replica's old peers.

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
And a replica waited for nodes that had been removed. Like every other wait for a witness, it now passes over those, and those that are drained and off. That gives up the third row below, for the sake of plain replacement of machines.
The tests are `TestRunningReplicaThatNoTermLooksBackOnGoesOnWithLeave` and `TestReplicaThatNoTermLooksBackOnWaitsForNoRemovedNode`.

**Left.** In each case a real disk has not seen the original since the copy, and the shard has moved.

| Besides | Then |
|---|---|
| The copy did without a voter that stays, and the disks that ran in both histories are gone. The original has had over 32 terms since. | That voter has no mark against the copy, which follows it. A snapshot may then replace the copy's history unasked, or the histories mix. |
| The disks that ran in both are gone, and the copy last served before format 6. The original has had under 32 terms since its upgrade. | The copy has no ids, and a snapshot replaces its history unasked. |
| The replica's other voters were all removed, or drained and switched off. The history that did so has had over 32 terms since. | The snapshot replaces the replica's history unasked. |
| Both histories move the shard to one node. The real one reboots while it is still empty, and gives way to the copy's mark. | It then votes for the copy, which **told a consumer that its cursor was rewound**, in seed 6000000000024007472. |
| Both move it to one node, and the copy has done without the real owner. | The new member from the copy follows that owner. A consumer was then told that its cursor was rewound, in seed 6000000000026000510. |

The seeds are those of 11942f21. We did not play the last two rows again, and take them to be open, as their replicas need exchange only votes and appends.

**Tried.** Such a replica could ask for a snapshot at once. That heals sooner, but overwrites sooner too.

**Built, and left out: every old peer.** With [this patch](../runs/outrun-replica-needs-every-peer.patch) a replica hears nothing from over 32 terms ahead until all its old peers' disks have weighed it.
That mends the first row's story, and the simulator's other default tests pass. But in a story with no copy, n3 was away for 40 elections, n1 died, and n3 came back. The shard had no owner 75 s later, though a majority was up on sound disks.
One dead node must not stop a shard, so it is not in.

**Not built.** Votes and appends name no id. To check an append, a follower needs the ids of entries that it has not applied, and each append would grow.
A replica could instead compare lists with each member once after its start, before it hears it. That would close the last row, and cost every start a round trip.
To look back further, a list could hold only the terms that began after an unproven start. But only the leader knows that, so it would take a new kind of entry.
To wait for every former voter would be small, but a sound replica that has missed a move looks the same. It would then need an operator after each replaced machine, and not only after 32 elections.

**Way out.** Wipe a copy's disks when it has done its work.

**Test.** `TestCopyWithALongerLogAcknowledgesNothingToNewMembers` and `stranger_test.go` in `internal/verify/sim`, and the planted bugs `fork-fits-*` and `fork-forgotten-with-its-witness`.
For the ids, `past_test.go` there and in `internal/engine/shard`, and the planted bugs `fork-of-new-disks-*` and `fork-leaves-a-false-goal`.
`test/known/copy-meets-only-new-disks` plays the first row of what is left, and is expected to fail.
