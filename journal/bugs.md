# Bugs found

This is a catalogue, not a decision: each bug as it showed, its cause, and its mend. The first half came from the simulator, and the first two there are the gravest, as they could lose a confirmed write.
The second half came from real processes. Many showed in fewer than one seed in 5,000, which is why we run 100,000 and not the 300 of an ordinary test.

Each real bug, as it showed, and what mended it.

## By the simulator

Nearly all of these were in the first version of the core, which had hardly been tested when the simulator met it.
A seed tells another story after any change, so each has a script in `internal/verify/sim/regressions_test.go`,
and, unless it says otherwise, a planted bug that undoes its fix and must make that script fail.
Rates are from the run that found each.

### An old copy of a disk lost an acknowledged write

**Symptom.** Two replicas applied different entries at one index: 23 seeds in 6,000, once a fault built the
worst case on purpose. 10,000 seeds of independent faults had shown nothing.

**Cause.** A disk in doubt was trusted once every peer had shown the mark that it remembered. But a peer
logs marks only with its next sync, up to 250 ms later. Copy X's disk; commit a write on X and L; kill L;
restore X. L comes back with the write and without the mark, and vouches for X. X and the third replica
elect one of themselves, and the write is gone.

**Fix.** Marks are no longer the only evidence. A replica in doubt asks all its peers for their term and
last entry, moves to a later term, and until its own log is as recent, neither stands nor votes for an older
log. Logging marks before using an acknowledgement would also do, at the price of a second sync on every
write. This way costs one election a shard, only after a directory was copied. `8c5d4ca`, `TestForgetfulWitness`.

### A replica could lead one term twice

**Symptom.** Seen in passing, in the story of another failure: a node with a stalled disk became leader. The
check had allowed the same replica to lead a term again. Made strict, it failed 2 seeds in 8,000.

**Cause.** With asynchronous storage, Raft sends requests for votes before the candidate's own term is on
disk, and the others' votes are enough to win. After a crash the winner has forgotten the term, and the same
voters elect it again, perhaps with a shorter log. Two different entries can then have one term and index.
No seed went as far as a wrong answer.

**Fix.** Requests for votes wait for the sync. `19c2acd`, `TestCandidateForgetsItsTerm`.

### One slow clock at a cold start stopped writes for an hour

**Symptom.** After the faults, every new write to a shard was `EXPIRED`: 45 seeds in 6,000.

**Cause.** A cold start never went below the time in the node's *own* log. The first nodes up might have
logged little, and one wall clock that was an hour slow decided a tie. Later nodes adopted that time.
A shard's horizon never goes back, so ids stamped with cluster time were under it from the start.

**Fix.** Heartbeats carry the latest time known to be in any log, and cluster time never stays behind it.
The price: if a cold start does log a time that is an hour fast, all shards follow it, and their windows end
early once. `15e8642`, `TestColdStartBehindTheLog`.

### One lost disk at the end of a move stopped the shard for good

**Symptom.** A shard never had an owner again: 1 seed in 100,000.

**Cause.** The owner told only the leaving replica that the last step had committed, and then lost its disk.
The other two still took the group to be joint, so they needed the leaver's vote. It had the longest log and
refused, and being removed it could not stand itself.

**Fix.** A refusal says what its sender has applied, and a candidate takes the commit of a change of members
from it. `3d4b3c9`, `TestOnlyTheRemovedReplicaKnows`.

### Two candidates split the vote for ever

**Symptom.** A shard had no owner 45 s after the last fault, with a new term every 2.2 s: 1 seed in 12,000.

**Cause.** Elections have no randomness, and rank keeps candidates apart. Two replicas that see different
members or placements can have the same rank. With the third replica dead, they stay in step.

**Fix.** Each retry adds a delay hashed from the replica and the term. `7094530`, `TestCandidatesInStep`.

### A learner followed a dead leader for ever

**Symptom.** The same, in a joint group whose new member never answered a request for its vote: 1 in 12,000.

**Cause.** The replica told Raft to forget its leader, and set its own copy of the leader to none. A
heartbeat in the same round made Raft follow that leader again. Raft reports only changes, and saw none. So
the replica never told it to forget again, and Raft, which is never ticked, ignored all candidates. A voter
gets out by standing for election. A replica that still takes itself for a learner cannot.

**Fix.** Flush after forgetting, so that only Raft's reports set the copy. `89cc419`, `TestLeaderForgottenAndHeardInOneRound`.

### A stalled disk kept a useless owner in office

**Symptom.** With five replicas and a minority that stayed broken, a write had no outcome after 10 s.

**Cause.** The owner reached two followers, and one of them had a stalled disk. That one answered
heartbeats, so the owner kept its majority and its lease, and committed nothing. The other follower saw a
live leader and refused its vote to the two healthy nodes that did not.

**Fix.** A replica whose disk has stalled answers no heartbeats, so Raft's own check deposes the owner.
That takes seconds, and not the lease's one. `5bdffde`, `TestOwnerLeansOnAStalledDisk`.

### A leader without a lease held a follower back for 10 s

**Symptom.** The same, with one replica dead and an owner that reached only one other: 2 seeds in 100,000.

**Cause.** The owner resigned, but stayed Raft's leader, and its heartbeats kept that one follower from voting.
Raft's own check would have ended that within 5 s, until quiet shards were made to tick at half speed.

**Fix.** A leader without a lease sends no heartbeats. `db99389`, `TestLeaderWithoutLeaseLetsGo`.

That script then still failed, for a second reason. The new owner handed the shard back to its preferred node,
which could not win and deposed it by trying. Now a node takes an offer only if it reaches a majority, and
an owner repeats a failed offer ever more seldom, down to twice a minute. Each still costs 0.3 s. `e76fa01`, with no planted bug.

### Idle nodes kept a time of their own

**Symptom.** Writes stamped with one node's time were `CLOCK_AHEAD` at the owner, with no end: 1 seed in 100,000.

**Cause.** A node with no shard took the time from any three others. Several such nodes started cold on fast
wall clocks, and each then saw a majority for the wrong time.

**Fix.** They follow nodes that hold a shard. `f4c4260`, `TestIdleNodesTakeTheOwnersTime`.

### A write was accepted long past its window

**Symptom.** On a cluster of one node, an id five windows old was decided, and not rejected: 1 seed in 100,000. It was decided only once.

**Cause.** An entry was lingering for more writes when the process was paused. On waking, the queued writes joined it
and were judged by its times. With more nodes the owner would have lost its lease first.

**Fix.** An entry older than 0.5 s takes no more writes. `7a1e15a`, `TestEntryLingersThroughAPause`.

### A repair was called settled before it would survive a restart

**Symptom.** A disk was lost and replaced, a second one was lost, and the shard never had an owner again: 3 in 6,000.

**Cause.** A replica logs that an entry has committed only along with a later entry. After a restart, the
survivors were back in the joint group, which needs a majority of the old voters, and two of those were gone.
In those seeds the simulator was at fault too: it struck before the owner had called the shard settled. But
an owner that applied the last step before its reign began did call it settled, without that later entry.

**Fix.** Every change of members is followed by an entry, and the shard is settled only when that is applied.
A second loss before then is a loss of two in three. `220581f`, `TestSettledSurvivesAnotherLoss`.

### Deleting a shard under a read stopped the node

**Symptom.** A healthy node stopped with "history has no event 4": 5 seeds in 60,000.

**Cause.** An owner's read of a history was still waiting for the disk when the shard had moved away and its
data was deleted. The result would have been dropped, but the error was not.

**Fix.** A shard's data is replaced only when no read of it is under way. `e199805`, `TestSlowReadOfDeletedShard`.
Since records can expire, the owner also drops that error by itself, so undoing this fix is harmless and it has no planted bug.

### Dying before the first sync put a healthy disk in doubt

**Symptom.** A shard had no owner after one disk was lost: 2 seeds in 60,000.

**Cause.** A disk that had run and had no log might have lost it, so it was in doubt. But so was any node
that died in its first moments. Being in doubt is safe, but with one real loss it makes two of three.

**Fix.** The first start syncs a record before it saves its identity. No log then always means a lost one.
`b85c3a4`, `TestDeathBeforeTheFirstSyncCastsNoDoubt`.

### Slow rounds stretched every timer

**Symptom.** A call was answered after 5.02 s: 2 seeds in 60,000.

**Cause.** The next beat was set 25 ms after the round that ran the last one. With rounds of nearly 25 ms,
beats came at half the rate, and so did ticks and all that counts them.

**Fix.** Beats keep to a grid. `be12d89`, `TestSlowRoundsDoNotStretchTicks`.

### A deposed owner sent a message that no node could read

**Symptom.** A malformed packet: 7 seeds in 6,000. The receiver would have dropped the rest of that lane's messages.

**Cause.** An owner got a read in the same round in which Raft stepped down. It asked Raft to confirm the
read, and Raft, now a follower, passed the question on to the new leader.

**Fix.** Drop it: the read has gone back to the router. `90add3f`, `TestReadAtDeposedOwner`.

### A founder that had left counted as in contact

**Symptom.** Replicas disagreed about a founding member's disk: 13 seeds in 6,000.

**Cause.** A founder that first started after another had been removed gave that one disk 0. That is also
what the leases return for a node out of contact, so it counted toward leases and planned majorities.
Raft does not go by disks, so no answer depended on it.

**Fix.** It gets a disk that no node has. `d6435e1`, `TestFounderThatLeftIsOnNoDisk` in package `membership`,
with no planted bug.

### A disk that forgot a whole replica kept its seat

**Symptom.** A shard had a voter with no replica, for good: 1 seed in 100,000.

**Cause.** A learner installed its snapshot, and the answer, which has a stream of its own and no mark, made the owner
promote it. Its disk went back to before the snapshot while no peer had logged a later mark. A replica starts only as a
learner, so nothing could bring it back, and a replica that does not exist cannot notice what it lacks.

**Fix.** A heartbeat to a member that has ever acknowledged anything names that member's disk. If that disk knows of no such
replica it is proved stale, and is replaced like any other. Starting the replica again would have been cheaper, but it
may have voted. `c8bfdde`, `TestDiskForgetsAWholeReplica`.

### The stalled disk again

**Symptom.** Five replicas, one stalled disk and a partial cut: no owner for over 10 s, in 1 seed in 100,000.

**Cause.** The earlier fix left it to Raft to depose the owner, which took 7.6 s. The one follower in full contact
then waited 3.5 s more, since the owner's node was live, and the other two needed its vote.

**Fix.** A stalled disk counts toward no lease, so the owner resigns within a second. And a follower that is asked for a
pre-vote asks its leader whether it still leads, and is free to vote if not. The script demands a new owner in 2.5 s.
`6cd760b`, `TestFollowerLetsGoOfALeaderWithoutLease`.

Stalled replicas may answer heartbeats again. Each answer made a steady owner wake the Raft library and add an entry, once a second
on every shard for as long as the stall lasted. We guarded against that (`e768fdc`), and took the guard out when a script showed no
waking without it (`3b98837`). The script was too kind: its follower was steady when the disk stalled, and such a one soon holds
all messages until a sync. An independent audit stalled one that was awake, and the guard is back: `TestOwnerStaysSteadyBesideAStalledDisk`.
A leader without a lease still sends no heartbeats, but undoing that is now harmless, so it has no planted bug.

### One lost heartbeat deposed the owner of a quiet shard

This was known, and is told in [the page on leases](failover.md#a-wrong-guess). `6cd760b`, `TestQuietShardOutlastsALostHeartbeat`.

### A learner that had been promoted unawares stopped the shard for good

**Symptom.** A shard never had an owner again, after one lost disk: 1 seed in 600,000.

**Cause.** The mirror of the removed replica that alone knew. Only the old owner knew that a promotion had committed. The next
leader's first entry reached only the learner, and that leader's disk was lost. The learner had the longest log, so it refused
its vote, which the joint group needed. It did not stand, as it took itself to have none.

**Fix.** A request for a pre-vote also says what its sender has applied. `19bf1db`, `TestOnlyTheOthersKnowOfAPromotion`.

### A mended disk was given up

**Symptom.** With one link cut, writes stopped: 1 seed in 600,000.

**Cause.** An old copy of a disk had been through its doubt, and had made up for all that it lost. A packet that was 15 s late
then showed a mark from before the copy was restored. The node set a sound disk aside, and so became a second fault.

**Fix.** When doubt is lifted, the disk's earlier runs are forgotten. `153e987`, `TestLateWitnessOfAMendedDisk`.

### An owner waited for entries that had been cut off

**Symptom.** A lost disk was never replaced: 1 seed in about 750,000. We had just found it by reading, too.

**Cause.** An owner changes no members until it has applied the log that it last woke the Raft library with. Another leader
had cut that log short since, and an idle shard never got as far again.

**Fix.** It waits for no more than the log now holds. `71a0716`, `TestMembersChangeAfterALogWasCutShort`.

### Two equal camps each kept their time

**Symptom.** Writes stamped by some nodes were `CLOCK_AHEAD`, with no end: 2 seeds in about 750,000.

**Cause.** Two of four nodes started cold on fast wall clocks, and owned no shard, so their time reached no log. Only a majority
could overrule a node's time, and neither camp had one.

**Fix.** In a tie the later time gives way, which cannot shorten a window. The price: a node that hears only one peer
takes that peer's time if it is earlier, though never one before what is logged. `71a0716`, `TestEvenCampsAgreeOnTheTime`.

### Time jumped after a pause

**Symptom.** With a window of 2 s, an id was `EXPIRED` after 1.91 s: 1 seed, among the first 20,000 of a run.

**Cause.** Time is steered by a hundredth toward the wall clocks, which were an hour fast. A node that had been paused for 20 s
made up for all of it at once, by 0.2 s, which is more than so short a window's grace.

**Fix.** One step steers for a second at most. `81cc240`, `TestTimeDoesNotJumpAfterAPause` in package `clock`, with no planted bug.

### Three faults of the simulator's own

Two failed 1 seed each in about 750,000, and were mended in `68ca0f8`. The check that some node has had a time a window after an expired id
looked at the nodes' times only now and then, and missed one that a waking owner had for one round, and logged. And the last probe
asked for the time of a node whose planned stop, begun in a pause, had only just taken effect.

The third failed 1 seed in a million. A cluster counted as at rest while a node without shards was still paused. The others had
started cold an hour slow, and a write was stamped with the sleeper's time, which it gave up on waking. A pause is a fault, and the
probe is for after the faults, so rest now needs every node to have been awake for a second. The harm itself remains: the
library's seqs only rise, so a client that took such a time gets `CLOCK_AHEAD` until cluster time catches up, or it starts afresh.

## On real processes

These lie in what the simulator leaves out: Pebble, TCP, the client's protocols and library, load, and what `/readyz` means.
Those with a `waybill drill` command were found by an independent audit. None lost or doubled a write.

### A node was ready before its shards could spare another

**Symptom.** A wiped node came back and said that it was ready. One more node was then lost, and shards stopped.

**Cause.** A replica counted as ready once it had a vote, which it has in a joint group. But the lost voter that it
replaces still counts there, so one more loss made two of the old three.

**Fix.** A replica in a joint group is not ready. `54110cd`, `TestEmptyDiskCatchesUp`.

### A slow response made new writes expire

**Symptom.** `EXPIRED` inside a window of 4 s.

**Cause.** The library stamps ids from the cluster time in the latest response. A slow one set that estimate back by
its delay, so ids were old when they were made.

**Fix.** A response sets the estimate back only if it shows it to be ahead. `2eb4c14`, `TestSlowResponseDoesNotSetTheTimeBack`.

### A node that caught up brought the healthy ones down

**Symptom.** At 2,000 shards, on oversubscribed cores, a node woke from a long pause. The other two logged that they were cut off,
10,000 writes a second fell to 84, and the backlog took 50 s to clear. The run's longest wait was 43 s.
`waybill drill --seed 3 --duration 5m --shards 2000 --rate 10000 --clients 1000`.

**Cause.** Old entries for a lagging follower were read inside the rounds. The budget of 400,000 a second assumed the page
cache, which the log's direct I/O bypasses. Rounds waited for the disk, leases lapsed, and the elections added to the load.

**Fix.** The reads run off the rounds, four at a time and at a bounded rate, and only for a node that echoes promptly. `6f751f2`.
No healthy node loses contact now. On oversubscribed cores the median wait was still about 2 s for 15 s.

### A full or failing disk ended the node for good

**Symptom.** The node exited, and so did not recover once there was room. `waybill drill --scenario disks`.

**Cause.** The first error made it start again, as it should. The same error, met while starting, was fatal.

**Fix.** It keeps starting again. The drill had restarted such a node as a supervisor would, and no longer does. `b414081`.

### A table that was cut short ended the node for good

**Symptom.** It exited with Pebble's "object size mismatch", and did not repair itself.
`waybill drill --seed 4 --duration 4m --faults empty-disk,old-disk,truncated-disk,flipped-disk,kill,kill-all --rate 4000`.

**Cause.** We knew damage by Pebble's mark for corruption, and this error does not carry it.

**Fix.** A short or missing file is damage too. `8786825`, `TestLostOrShortFileIsHarmlessOrDamage`.

### A cut of 0.1 s kept a node away for 12 s

**Symptom.** After a pause of 20 s a node was ready in 0.3 s. With a short cut as it woke, it took 12 s.
`waybill drill --scenario zombie --shards 2000 --rate 20000 --clients 6000 --window 1m`.

**Cause.** It looked like a time-out of ours, and was TCP's. The sleeper's window had been shut, its word that it had room
again was lost in the cut, and by then its peers probed only rarely.

**Fix.** A link whose window has been shut for long is given up and dialled again. `40b9f7c`, and [peer-links.md](peer-links.md).

### A starting node's answers had no time

**Symptom.** 50 HTTP answers of `NOT_SERVING` lacked the `now` that every answer must have.
`waybill drill --seed 1 --duration 30s --faults kill,pause,cut,stop`.

**Cause.** A node has no cluster time until it has heard from the others.

**Fix.** Such an answer waits up to 2 s for it, and takes the wall clock as a last resort. `22103b7`.

## A false alarm: a write acknowledged with both followers paused

`TestWriteIsAcknowledgedOnlyByAMajority` once got `APPLIED` on two busy cores. The followers had been sent SIGSTOP, but
that only wakes one thread to stop the rest, and the others had time to sync and answer. In a loop of pause and write
on crowded cores, some thread was still running after the signal in 1,255 of 1,443 tries, and 424 writes applied.
With a wait until every thread had stopped, none of 921 did. The test now waits so, and demands the same as before.

### A restarted node sent snapshots to a follower that was two seconds behind

**Symptom.** In an independent audit, one disk was rolled back while its witness was down and the third replica lagged.
Once the witness was back, its 128 shards took 13 s to have owners, eight at a time.

**Cause.** Recovery began at the last checkpoint, so a restarted node no longer knew where earlier entries lay in
its log. The design had taken that for rare, since it is usually the restarted node that lags.

**Fix.** Recovery begins one checkpoint earlier, and so reads up to twice as much. A follower that is further
behind than that still needs snapshots. `TestRestartedOwnerCatchesAFollowerUpFromItsLog`.

### A follower caught up on four shards a round

**Symptom.** A drill at 2,000 shards (seed 8202), on cores with about eight times more work than they could do. One node was
emptied and another lagged by two seconds. Once the third was back, some shards took 9 s to commit anything.

**Cause.** The lagging node was needed for every majority, and old entries were read for at most four shards at once. Each read
takes a round, however small it is, so a thousand shards took hundreds of rounds. Starved cores made those slow: the same
fault took 2.5 s on less crowded ones.

**Fix.** Small reads go sixteen to a job, under the same limit on bytes. In `TestManyShardsCatchUpInFewRounds` the node is
ready after 2.1 s where it took 4.1, of which one is its wait at the start. In two drills side by side it was 1.8 s against 2.5.

### A starting node's refusal of a token had no time, and a late copy skipped the window

Both were found by the same audit, and fixed in `8a1a280`. The first was the twin of a bug already fixed on the
path without tokens. In the second, a copy that joined a write still open could get its result past the window.

## A slow handshake made a client patient for ever

An independent audit saw a hub server wait 8.2 s when a zone was lost, where other losses took 1.1 s. The zone had been paused just before. The library took the
length of a connection's handshake for its round trip, and spaced its pings by that. A handshake with a paused node takes seconds, and no answer had come to correct it,
as the writes had gone another way. After one of 4.5 s, the node's next silence cost 18 s. A slow handshake is now followed by a timed ping, and pings are
at most 1 s apart. Saturated machines make slow handshakes, so this may be a part of [the fleet's 43 s](fleet.md#a-lost-zone-with-no-room-to-spare) too.

## Late news of a death split the vote

An independent audit saw a kill cost 1.05 s, where others cost 0.15 s. One survivor had learnt of the death 0.25 s late, and half of the dead node's shards were slow.
Those were the shards where it was the first in turn to stand. The other survivor had stood already, and its pre-vote was waiting. The late one granted it and stood in the same
moment, so each voted for itself, and both backed off. A replica now lets a candidate that has stood already go first, if that one can win.

That is only a part of it. The audit's repeat varied the delay: from 250 to 475 ms no run is slow any more, where 170 of 400 were. But 24 of 200 still are
from 125 to 225 ms, and 24 of 320 from 525 to 700 ms, by up to 0.9 s. [Elections](failover.md#elections) has the rest, and why the news was late.

## The log could lose its first records

**Symptom.** `FuzzRecovery` failed in an independent audit, after it had passed in earlier ones. It had copied the oldest segment's last batch over its first, as a misdirected write would, and cut the file short.

**Cause.** Asked for everything, recovery took the log's start from its first batch. Every later segment is checked against the one before, and the oldest had nothing to be checked against.
A node names a position once it has a checkpoint, so only one without was exposed.

**Fix.** The mark that tells which segments were dropped now has the start in its name. `3ef2e05`. We first put it into the mark's contents, but then a flipped bit there
went unreported, which two tests rightly refused. Marks of the old form still count. Older programs cannot read the new one, and would take the log for damaged.

## A backlog was left to one cold node

After an outage at half the best rate, an independent audit saw writes wait 19 s more. No answer was wrong. [Working off a backlog](outages.md#second-working-off-the-backlog) has the four causes, and two smaller bugs
that were found on the way: a node that died when it failed while being profiled, and a damaged disk that was too full to be repaired.

## A node that missed surveys looked idle

In one run of `overload`, an independent audit saw the balancer move a shard's owner, with no lease lost. The balancer averages each shard's load from zero, and skipped the shards of a node that was too late
for a survey. Their averages fell behind the others', so that node looked underused and was given more. A report now counts for all the time since the last (`5a6ef2e`).
A unit test shows the fault and the mend. That it caused this one move is likely, but the logs cannot show it.

## Unread streams could spend the kernel's memory

Under a long overload, an independent audit saw all three nodes lose their leases for up to a second. No answer was wrong. Every queue of ours had a bound, but the kernel's
buffers behind them did not. [Overload that feeds itself](storms.md#the-kernels-queue-had-no-bound) has that, and a leak that the same work brought in and lost again.

## The search for damage starved a backlog

A node that starts reads its store at 256 MiB a second for 10 s. After a loss of power the backlog needs the same cold disk, and on a slow host an independent audit saw writes wait 9.4 s beyond an outage of 2.
[Working off a backlog](outages.md#the-same-drill-on-a-slower-host) has that, and four smaller costs that together broke the 10 s.

## A client could not connect over a slow round trip

Opening a socket and two handshakes had 5 s between them, so over a round trip of more than 2.5 s every dial failed. And the clients of one process, all dialling at once, made each other miss that limit for minutes.
No answer was wrong. [Coming out of an outage](outages.md#thousands-of-clients-in-one-process) has both, mended in `be845d9`.

## A start forgot a table that had just been found bad

Whoever meets a bad block gives its table a second name, and the next start salvages the tables that have one. A start that finds no shard lost then deletes those names. It listed them again to do so.
But Pebble reads every table's properties in the background from the moment that it opens. If it met a bad one between the salvage and that list, the store failed and the name was deleted, so the next start could fail in the same way.
That cost restarts, and no data. A start now deletes only the names that it salvaged (`TestSuspectFoundDuringAStartIsKept`).

We found it by reading, while looking for why `requireRightOrDamaged` had been allowed a third opening. That test is strict again. **But this race is probably not the one that it once met**: its store is so small that a start reads every table itself.
We could not make the strict test fail, here or at the commit that loosened it, in tens of thousands of flipped bits with random delays in the file system.

## A backup could not catch up with an owner that commits ahead of its disk

A backup reads entries back from an owner's log, and needs one pass in which each shard gives all that it has. Once [owners committed ahead of their own disks](own-disk.md), a busy shard nearly always had
applied entries that could not be read yet. The node still counted those as more to come. So the first cut waited for luck, and `--follow` made pass after pass with no pause, each with objects of its own. No backup was wrong.

An independent review found it by reading. With syncs of 20 ms, and of 42 ms on one node, a backup of 60 shards at 15,000 writes a second took 6.7 s and 164 objects. It took 0.8 s and 63 once that node had given up its shards.
A barrier now counts as passed only when the entry behind it can be read (`TestABarrierIsPassedOnlyWithWhatABackupCanRead`), and only such entries count as more. With the slow node still an owner, the same backup takes 1.4 s and 64 objects.

## What else that review found

It read all the changes for speed, and ran drills and a stress of the port with every reused buffer overwritten on its release, with and without the race detector. Those runs found nothing. Reading found two small faults:

- A link that a newer one had superseded could still deliver the packets that it had read, after the newer had ended. The engine takes packets in any order, but package `peer` promises to keep it.
- The cache could answer with another entry for a value that had grown in place to within four bytes of its limit. No head is half that large.

It also found that the sweep of load had grown kinder. Since nodes measure their rivals, the simulator had told every slow node exactly what was taken from it. A machine under a quota is told nothing.
Of 12 runs with room beside one slow processor, 4 missed a limit if the node was told, and 8 if not. Half of the sweep's slow processors are now throttled.

## A call took on its copy's later deadline

Copies of a write that wait for admission go in as one. An owner that lost its lease for a moment gave its calls back, and those then queued behind their own later copies, whose deadline they took.
A node could so keep a call for up to 7 s, where 4 are promised, though the port would have answered `UNKNOWN` after 4.5. No answer was wrong.
Two of 100,000 fresh seeds showed it. Copies now keep the earliest deadline (`TestCopiesKeepTheEarliestDeadline`).

## Forwarded calls kept their own loss going

Any loss on a link has every overdue forwarded call sent again, and that could happen every 0.15 s. The owner answers each copy. A burst of those replies overflowed its packet, which is a loss too, and so it went on after the faults had ended.
It needs packets that hold only a few replies, so only seeds with shrunken limits showed it, about one in 10,000. We had taken the first such seed for a follower that was merely slow.

With the three limits that matter all shrunk, 3 of 2,000 seeds never mended. Each resend now doubles the wait for the next, so a call is sent 5 times at most, and not 26 (`TestLossAfterLossSendsFewCopies`). That left 3 of 10,000.
The bursts were refusals of calls that had waited too long. The owner now leaves those out of a packet that is half full, as the other node's own deadline says the same (`TestABurstOfRefusalsOverflowsNoPacket`). That left none of 12,000.
The second change is enough for the seeds. We kept the first for large answers, which can overflow a packet of the real size.

## One token could fill the port's buffers

An independent audit asked for large pages and never read them. The buffers for unsent answers and large requests had one limit for the node, so everybody's large writes were refused, and those behind them waited the 10 s until the streams were closed.
Each token's name may now have half (`TestOneNameCannotFillTheBuffers`). The same attack then cost others 3 to 6 s, as its pages were still read and thrown away. They are now refused unread, and it costs 1.1 to 2.7 s on a busy machine.

## A lone voter committed what its disk did not hold

[Leaving a learner out](repair.md#after-an-outage) while it waits for its snapshot let a shard with one voter and some learners take the fast path. Such a shard exists for a moment in a restore or a forced recovery, and in a move with one replica.
When a snapshot was installed, the owner fell back and told the library at once. A library that has just started takes its whole log to be on disk, which is why peers' messages wait for a sync. This one did not wait.
With other voters it can commit nothing new. A lone voter is its own majority, so it applied an entry that it had not synced, and a power cut could have lost an acknowledged write.

The change had passed the fixed seeds, 5,000 histories of the differential test and a review. An hour later, 2 of 3,500 fresh seeds that restore a cluster showed it (9100000010606001451 and 9100000010606003327).
Such a shard now stays with the library, as it did before (`TestLoneVoterCommitsNothingUnsyncedWhenASnapshotIsInstalled`).
