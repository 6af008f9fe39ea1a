# old-disk-forks-from-a-fellow

**State.** Fixed. Nothing was lost.

**Found by** the simulator's seed 3000000000000990247, at 3cd7484e.

**How it showed.** n4 had a short run, which n3 went on by, and so counted as having taken part. The link between them was then cut, and n4's disk was put back to before that run.
n4 made up for it in the shards that n3 is not in. When the two met again, they ignored each other.

**Cause.** The other nodes had seen a later run, and n4 had owned up to that. But its trail left the short one out, as n4 itself had it as idle.

**Fix.** A trail also names the last eight idle runs, in a form that no disk fails. A disk that is behind owns up to those too (`identity/judge.go`).

**Second fix,** for when no other node saw that run or a later one. A run takes part as a whole, so one shard without the witness was enough for a fork. The disk now counts as behind if all of this holds:

- Each run in which it has taken part since began in doubt, and none went on without the witness (`askedAllSince` in `identity/judge.go`).
- It shares a shard with the witness, and each such replica still waits.
- All the other voters of those shards heed the witness's present run, and have lost nothing (`Seconds` in `shard/vouch.go`).

The last tells it from a copy of the witness. That has served with some of those voters, and so is at odds with them too. Their words already say whom they heed, so nothing new is sent or stored.

**Cost.** A pass over the node's replicas for each packet of a peer that it ignores, while it is in doubt.

**Third fix,** for a disk that is put back twice, as in seed 7750000000001001397. A peer keeps the trail that a run showed when the two first met, and the run may own up to more afterwards.
So two peers can hold different trails of one lost run. The disk owned up by whichever came first, and then found nothing new in the other peer's mark. It so missed the first lost run, whose witnesses later accused it.
A run that has yet to take part now weighs every peer's trail before it clears that peer's mark (`retold` in `identity/judge.go`). The verdict is the one that the disk would have reached had that peer come first, so it heeds no disk that it could not heed before.

**Fourth fix.** Seed 3005000000007803769 had no fork between running disks. A packet from a peer's destroyed disk came 13 s late, just after the peer's new disk had been cut off, and its verdict stood until the next packet.
A disk that its node has replaced now accuses only while it goes on sending (`Accuser` in `liveness/witness.go`). Each packet is still judged by itself.

**Fifth fix.** Each fix so far had covered one way to miss the lost run. The missing rule is about the other disks: **a copy that has served leaves more behind than one disk with two runs.**
All disks of a copy start in doubt, and replicas in doubt can't vouch for each other by statements. So a shard serves in a copy only if all its voters ran there, or if a replica went on without one.
In the first case, any majority of the original has a second disk that has run twice. The second case can be noted when it happens. So the disk counts as behind if all of this holds (`identity/fellows.go`):

- It can have gone back, and the witness lives up to its mark.
- Neither disk has gone on without a voter's word since the last run that the other knows of. A statement counts as a word. An empty disk, `do-without` and `trust-disks` do not.
- The witness is in contact with all the other nodes that it shares shards with.
- So is the disk, but for further witnesses that say the same.
- The witness has accused this disk for a second, and no other in the last ten. Nor has it gone back itself.

The last point came from the first 400 fresh seeds with forks, of which four failed without it. In three, a copy's disk met the three sound disks of a shard that it was not in, after all had rebooted.
Each took itself for the only one that was behind, and a majority that is behind waits for an operator. In the fourth the witness had just owned up itself. Nothing was lost in any.
At first a replica without a vote also counted as going on without a voter. In seed 15000000031000728 that kept a witness from saying anything, so only voters count now.

**The first version let a copy's disk in,** in seed 6015000000032000178. The rule rests on a second disk that fails a mark. In that copy the second disk had given its word, but had not taken part itself, and had then restarted.
The witness had counted that run as having taken part, but dropped that note with the old trail. So the real second disk found only idle runs against it, and heeded the copy. The note now outlasts restarts (`WithPartsIn`),
and is made whenever a replica goes on, and not only when the first does. `TestRunThatAPeerReliedOnStillCountsAfterTheNext` and that seed show it.

Each run notes the second point in the identity's file. The witness tells its part in one more mark at the end of the trail that it shows. That mark names no disk and no run, so 1.4.0 passes over it, and no format is needed.
While only the absence of a third node keeps the two from deciding, the log and `status` say to bring that node back, and no longer advise at once to give a disk up.

| Option | Verdict |
|---|---|
| A run waits until a fellow has synced its mark | Not built. It mends only the first case below, and adds a sync to every start. |
| The two compare their logs while they ignore each other | Not built. An owner that was cut off has entries that never committed, and those look like a copy's last writes. |
| **Both say whether any other disk can have forked** | Chosen. It covers all three cases below. |

**Cost.** The first packets after a peer's start are 19 bytes longer. A replica that goes on without a voter may wait for one more sync of the identity. A write pays nothing.

**What still takes an operator.** The two keep ignoring each other while a node that shares a shard with either is down, until that is back or its replicas are rebuilt. So they do if either has gone on without a voter meanwhile, or if the witness runs 1.4.0.
A copy leaves the same marks in the first two cases: `TestCopyOfAnAbsentVoterShowsNoDiskToBeBehind` plays both.

**What the first four fixes had left.** Only a node that shares no shard with the disk remembers a lost run which took part, as the fellow that heard it has forgotten that. The two ignored each other.
A copy in which this disk and that node served, and the fellow had an empty disk, leaves the same marks.
To close that, a run would have to wait until a fellow has synced its mark, which adds a sync to every start. That is not built.

The second fix also failed if two voters of one shard remember the lost run, and the voters of the disk's other shards do not. Neither witness can second the other.
With the lost run they are a majority of that shard, so a copy of the three that has confirmed writes leaves the same marks.

**Tried** before that. The witness lists its shards in its packets, and the disk notes which replicas have stood still since which start. If all that they share have, it owns up, and to that peer alone.
That passed the scripts of both bugs, but not the seed above, in which shards had moved onto both nodes. We ran 4,000 seeds of five nodes with only old disks, crashes, cuts and moves:

| Rule | Seeds with a false fork |
|---|--:|
| Neither | 11 |
| By shards | 3 of those |
| Idle runs | 2 of those |
| Both | 1 of those |

It was not kept. It took about 190 lines, a new part of the packet and two lists on the disk, and one more way to heed a disk that fails a mark. Such a row [has joined two histories](copy-owns-up-to-a-laggard.md), and this bug only costs a wait.

Nor do [the ids of terms](old-disk-passes-for-a-fork.md) end it. The two agree on all that they have applied, but so would a copy whose lost run had only voted or acknowledged.

**In format 9** the accuser may also be a voter that the disk has [gone on without by a statement](../statements.md#what-is-left).
It would not be safe simply to let the second fix cover such a voter. That fix rests on the shared replicas having stood still, and these have served. If the accuser is from a copy, both histories then have writes.
The two would first have to compare their logs while they still ignore each other. That is not built.

**Three seeds of [1.4.0](../runs/seeds-1.4.md)** were played at d1df6ef1 with the warning made a log line.

| Seed | What followed the warning |
|---|---|
| 15000000011007147 | The cluster mended by itself. The voter that could second the witness was cut off, so the warning and its advice came too early. |
| 15000000011008510 | It did not mend. The disk was put back several times, and two voters of the same shards accuse it, so neither can second the other. |
| 15000000011012482 | It did not mend, although all the disk's runs since the first are idle. Probably two restores of one running snapshot kept different parts of its unsynced end, so that the lost run began before the first had ended. |

Later changes to moves and to the keepers give these seeds other histories, in which some pass. That is no fix.

**Considered: let the keepers second a witness.** The disk would count as behind if over half of the keepers heed both it and its accuser. But a run takes part only once it has heard half of the nodes,
so some of those keepers met the lost run. They heed the disk only if they have forgotten that, and keepers that have forgotten would heed a copy's disk as well. It was not built.

**Way out.** `status` names the two. [Start the old disk's node on an empty one](../../docs/repair/copies.md#a-disk-has-forked).

**Test.** `TestOldDiskOwnsUpToTheIdleRunsThatItLost` in `internal/verify/sim`, and the planted bug `fork-feared-of-a-lost-idle-run`.
For the second fix, `TestRunThatOnlyOneFellowSawIsNoFork` and `TestCopyOfAFellowStopsNoOtherShard` there.
For the third, `TestOldDiskOwnsUpToTheLostRunsInEveryPeersTrail` there, and for the fourth `TestReplacedDiskAccusesOnlyWhileItSends` in `internal/engine/liveness`.
For the fifth, `lone_old_disk_test.go` in the simulator with its two planted bugs, and seeds 15000000011012482, 15000000022001483 and 15000000022007010 in `TestSeedsThatJudgedADiskWrongly`, which has those four too.
