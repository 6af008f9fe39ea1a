# Disks are judged by ancestry

A disk that fails a peer's mark has gone back, or one of the two has run in a copy of the cluster. Nodes used to guess which, from how often and how a peer had restarted, and from a vote among the accusers. The loser set its data aside.
Now each disk records which of its runs took part, and without whom, and one table compares two histories. No mark sets data aside.
With the guesses, 37 of the first 300 seeds that fork the cluster broke a promise. [With the table](#the-seeds), none of those does.

## The problem

Each guess had been added for one bug, and caused the next. Six were open: five waits that only an operator could end, and one in which [sound nodes set their data aside](bugs/copy-of-a-stopped-node-condemns-sound-ones.md).
Then an independent test found [a loss](bugs/copy-that-did-without-overrules.md) in which neither node has a mark against the other. No guess about marks could mend that.

The simulator had missed all this, as its stories of copies only forged packets.

## A true fork in the simulator

A copy needs the ledgers, the clients and the packets under way, so cloning a world is hard. But a seed replays exactly. So the copy is a second world that plays the same past, and then goes its own way with all its checkers (`sim/fork.go`).
It may do without nodes, or give them empty disks. The original serves on, and then gets some of the copy's disks, with or without their machines' memory. No entry of one history may be applied on top of the other.

## The rules

A run **takes part** once its replicas may vote, and a fellow has heard it. The disk syncs a note of that first, with the disks of any voters that it goes on without: those are **skipped**. A new run shows each peer its **trail**, the ends of its last 32 runs that took part, and of eight idle ones.
The peer logs that beside its mark, and shows both to any later run of that disk. The first row that fits decides (`identity/judge.go`):

| The peer's mark and trail | Verdict | The node |
|---|---|---|
| We lack nothing, or have made up for it, and the peer is not skipped | sound | heeds the peer. |
| The peer once showed us to be behind, and an operator did without it | forked | ignores it. |
| We lack only runs that never took part, or nothing, but it was skipped | unsure | asks all voters again. |
| The trail has all that we took part in | behind | counts its log as cut, and asks all voters again. |
| We hold no replica, and have had an unproven start since | behind | |
| We have gone on only by the word of all voters, in shards without the peer, and those of the shared ones heed it | behind | |
| It saw further into a run that we have, and was not skipped | behind | |
| [No other disk on either side can have forked](bugs/old-disk-forks-from-a-fellow.md) | behind | |
| Anything else | forked | ignores it, until an operator chooses. |

A peer is heeded only once the verdict is on disk. A node that has taken part acts on one only if the peer has passed its own mark.

Three more rules are for third parties, who have no mark against either side:

- A word counts only once its node has weighed the marks of the other voters, in the runs that the asker knows. So a replica that lags behind both histories does not choose between them.
- After any start, a replica is silent until its node has agreed with a majority of its own voters' disks, or with all that are left. So a copy does not follow a member that is newer than the copy.
  Nor is a replica deleted, or replaced by another, while one of its voters runs and is not agreed with.
- A member that a replica's log does not list is heard only once a listed one has told of a move. So [one that joined in a copy](bugs/member-of-a-copy-wins-a-real-vote.md) gets no real vote.

## What we guessed wrong

| We first thought | What showed otherwise |
|---|---|
| A run that never took part can be ignored. | It may have given its word to two copies, which then served. So the asker counts that run as having taken part. And the witness may only have missed the note, so we ask again and do not just heed. |
| Then count every run, and save that case. | A directory that waited on another machine, and went back to its first, was a fork for good (`TestOldMachineMeetsAPeerThatHadNoTimeToLog`). |
| A voter that we have met in this run need not be noted as skipped. | A packet from before the copy was enough to have met it: 15 of 2,000 seeds failed, with this and the next. |
| A node with no replica can always give way. | It then took a replica, and joined the two histories. It may give way only if it can have gone back. |
| Any packet of a skipped disk means that it is back. | Late packets of a replaced disk stopped shards while a minority was down: 2 of 1,000 seeds. The peer must answer our mark, and shards that serve do not stop for it while a third node is away. |
| A mark that was made up for is settled. | Not if the operator did without the witness. That had moved its mark on by then, so only a note of our own keeps the choice. |
| A copy that is silent is safe. | A new member sent it a snapshot. And in one seed of 5,000, two copies that had replaced a node put a new replica over its real one. |

## What it costs

- A start waits for one more sync of the identity before its replicas vote. A packet is four or five bytes shorter, as its flags now share a byte. Trails go only with the first packets between two runs.
- The return of a skipped node costs the shards of those that skipped it an election.
- A copy that has served stays on its disk until an operator wipes it. Two real nodes used to outvote it.
- If the real disks have not served since the copy, they are behind it. Nothing tells that from a majority that was put back, so they wait, and `status` says how to choose.
- A replica that has missed a move, and one of whose old voters is gone, waits for the other, or for `do-without`.
- After a reboot, a replica waits while two of its peers can't reach each other, and have not since one of them started.

## The seeds

| Family | Fresh seeds | Failed |
|---|--:|---|
| Forks | 15,000 | 3: the new replica above; a wait that no node named, which is mended too; and one of [the open bug](bugs/copy-meets-only-new-disks.md). |
| Ordinary and tight, with old and empty disks | 18,000 | 0 |
| Disasters | 4,000 | 0 |
| Expiring, and the real store | 4,400 | 1, with two wrong clocks and no harm to a disk: 1000000000007002415. |
| Rehearsed recoveries | 1,000 | 4, by a check of time. In the three that we read, it took a halted node for one that hears its peers, and it no longer does. |

They ran from 7,000,000 and 9,000,000 past each family's first, as the code stood before each fix.
Another 33,000 seeds with forks failed 11 times, each again before its fix. Eight are fixed, one was the simulator's own mistake, and two are of [the open bug](bugs/copy-meets-only-new-disks.md).

We had meant the code for trust to shrink. It has grown, as the guesses had no rule for a skipped node, or for a third party. In lines without comments or blanks, and with no function that the program can't reach:

| Trust in | Files | 1.1.0 | 1.2.0 |
|---|---|--:|--:|
| a disk | `identity`, `rundir`, `liveness/witness.go`, `core/{doubt,woken}.go`, `shard/{doubt,inquiry,vouch,word,stranger}.go`, `node/{doubt,disks}.go` | 1,095 | 1,489 |
| a map | `cluster/{lineage,meeting}.go`, `catalog/{choice,rival,poll,vet,dispute,descent,standback,replaced}.go` | 686 | 693 |

## What is left

- [A copy that meets only disks which are newer than itself](bugs/copy-meets-only-new-disks.md) has no mark against them. An id for each term now shows that fork, but before format 9 only for 32 terms.
- [An old disk and its witness may ignore each other](bugs/old-disk-forks-from-a-fellow.md) until their other peers are back.

    go test ./internal/verify/sim -run 'TestSeeds$' -first 6000000000000000000 -seeds 300
    go test ./internal/verify/sim -run 'PlantedBugs/^fork-' -planted -v -timeout 0
