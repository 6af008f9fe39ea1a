# A voter that is long away is sidelined

**This was [taken out](no-sidelining.md), as it lost writes.** The page tells of format 5, and its code, tests and commands are those of commit 11942f21.

While a region was dark, one plain reboot elsewhere stopped all that machine's shards, until the region returned or an operator accepted a loss.
Now a shard's log **sidelines** a voter that has been away for a minute. No leader sends it entries until the log reinstates it, so a reboot needs no word from it.
Harm to a minority of disks still loses nothing. The price is another wait, which is rarer.

## The problem

A shard's voters are A, B and C. C is away, and A reboots. These two histories leave the same bytes on A and B:

1. A's disk is sound.
2. C came back while B was cut off. A and C committed a write, C left again, and A's disk was put back.

So A may go on only if the second can't happen: A and C must be unable to commit without B. Whatever ends the wait after a reboot therefore makes the shard wait when C is back and B is silent.
Both need two faults at once. We chose by which is likelier in an outage of hours: that a machine reboots, or that one dies and is still dead at the end. In the second case the shard has stood still since that death anyway.

## The options

| Option | Why not |
|---|---|
| Replace C. | It needs spare machines and disk, and copies a third of the cluster at the worst time. |
| Make C a learner, so that A and B are the only voters. | If B's disk is then lost, A has every write and no majority. That takes a forced recovery, with its fence and its new lineage, for harm to one disk. |
| Let A and C go on once B has been silent for some time, and have B vouch only for a shorter absence of A. | No wait is left, but a write's safety would rest on B's clock. |
| **Sideline C.** It keeps its vote, and leaders only refrain from using it. | Chosen. Raft's majorities never change, so to let C back in needs no new generation. |

Only the last was built. The others were rejected by argument.

## The rules

The voters that are not sidelined are the **players** (`shard/sideline.go`, `membership/sideline.go`).

1. The owner sidelines a voter that it and all live players have missed for a minute, or for `--replace-after` if that is shorter. It reinstates one as soon as any player finds it live, and all of them in a move's change of voters.
2. From the entry that sidelines a voter until it has applied the one that reinstates it, a replica sends that voter no entry and no snapshot, and does not ask for its vote. Without that entry the voter can win no election.
3. So all that commits meanwhile is on a majority of players, and the reinstatement too. A replica in doubt spares the voter if all other players have spoken, and none has a change of members under way.
4. For each player that has lost its replica, has a bad block, was removed or was done without, one sidelined voter stands in. So if B's disk is lost and C returns, the shard mends by itself once B runs on an empty one.

A spared voter is not noted as skipped, so its return costs no election. It gets 2 s to answer after a start, as it may be up, and show that two disks have gone back.

## What we guessed wrong

| We first thought | What showed otherwise |
|---|---|
| Drop all messages to and from the voter. | By argument: a replica that never heard of the reinstatement would ignore it for ever once it leads. So answers pass. |
| One lost player frees all sidelined voters. | With five replicas two of them commit with one player, and two old disks then hide that (`TestOnlyOneSidelinedVoterStandsInForOneLostDisk`). |
| The owner's view is enough. | One cut link and the owner's death then stop a shard with a sound majority (`TestOneCutLinkSidelinesNobody`). |
| Every word can say how long each member has been away. | Load seed 1359, an outage, then waited 10.012 s of the 10 allowed. Any change throws its dice anew, but the bytes were of no use there. |
| An append that carries the sidelining entry is never sent to its voter. | The voter could then never catch up. About a tenth of the first 1,000 seeds showed it. |

## What it costs

- **If C returns while B is silent, the shard waits for B**, for an empty disk in its place, or for `do-without`. A and C used to serve at once.
- After such a `do-without`, B's disk is out of date and does not know it. If A is put back to that time too, and both start while C is away, the writes since are lost.
- **A and B no longer wait for C after a reboot, also if C was the survivor of a recovery.** If they reach no other node, [they serve](bugs/old-disks-serve-after-recovery.md). So do copies of both.
  One seed of the rehearsals showed the latter: 6550000000000001138. They now keep clients away from such a majority, as they do from one in its own machines.
- A reboot in the first minute of an absence, or amid a change of members, still waits for the absent node.
- Each shard logs two changes of members for an absence, and its owner asks each player for a word once a second meanwhile. A write pays one test of a flag for each message.

## The evidence

Adding 50,000,000,000,000,000 to a seed of any family sidelines voters within 0.3 to 2 s. Most families then also take a minority away, let it return to one victim alone, and harm that one's disk.
Of 8,250 such seeds, 1,900 had forks or rehearsals, 1,150 disasters, and 1,150 changes of settings. None lost or doubled a write.
Two failed for other reasons. In 6050000000000100217 a copy's replica served changes once it had heard the heartbeats of a newer member. It no longer does.
In 7550000000000200132, which sidelines nobody, a retry lost its result early amid wrong clocks and changes of `keep-outcomes`. A raise had counted a gap as time that had passed, which is mended.

On real processes, six nodes in three regions shared three cores of a crowded machine. A region was cut off for 90 s. Another node restarted without its run folder, and then had its disk put back. Each audit was clean:

| Replicas | Shards | Writes a second | Longest wait | After the return |
|--:|--:|--:|--:|--:|
| 3 | 64 | 3,000 | 3.41 s | 363 ms |
| 5 | 512 | 2,000 | 2.87 s | 413 ms |

All shards sideline their voter within the same second or two. What that costs thousands of shards near the best rate is not measured.

    go test ./internal/verify/sim -run 'TestSeeds$' -first 50000000000100000 -seeds 500
    waybill drill --regions 12ms,20ms,25ms --scenario regions --faults region-old-disk --nodes 6 --rate 3000   # we also emptied --run-dir meanwhile
