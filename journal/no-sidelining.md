# No voter is sidelined

[Sidelining](sidelining.md) let a machine reboot while another node was long away. It lost acknowledged writes in two ways that 1.1.0 does not, so it is gone.
A replica in doubt again waits for all its voters, however long one has been away. A fault may cost time, but never an answer.

Format 9 mends most of that cost in another way: see [statements](statements.md).

## The problem

| Bug | What sidelining did |
|---|---|
| [left-out-disk-vouches](bugs/left-out-disk-vouches.md) | A disk that its shard had gone on without vouched for one that was put back. A write was lost. |
| [old-disks-spare-the-survivor](bugs/old-disks-spare-the-survivor.md) | Machines that a recovery had given up booted, and served old data. |
| [returned-node-makes-no-majority](bugs/returned-node-makes-no-majority.md) | Two of three nodes were up, and their shards had no owner. |
| [reboot-during-rebuild-stops-shards](bugs/reboot-during-rebuild-stops-shards.md) | Its own promise failed during any change of members. |

The proofs that no fix was possible all assumed that two players must serve after a loss of power, without the third voter.

## The options

None but the last was built. The first was tried earlier, and the others fail by argument.

| Option | Why not |
|---|---|
| Spare a voter only if another player has kept running. | It passes both scripts. But a player that was only cut off has kept running too, and vouches just as wrongly. |
| No stand-in without a new generation. | The disk that was left out hears of no generation, so it and the old disk still serve. One lost disk would also take a forced recovery. |
| No stand-in at all. | That closes the first loss. One lost disk then stops the shard for good, and the recovery that follows is the second loss. |
| No recovery from a survivor that may be sidelined, unless the old machines are fenced. | A voter is sidelined in its absence and never learns of it, so that is every survivor. A machine that is out of reach can't be fenced. |
| Let a sidelining lapse with time. | The old machines have rebooted, so a write's safety would rest on their wall clocks. |
| **Take it out.** | Chosen. |

The missing rule: whatever a shard may go on from must be asked by any disks that would go on without it. A recovery may go on from any one voter, so each must be asked.

## What it costs

- **While one node is down, a reboot of another stops the shards that they share**, with 3 replicas. It lasts until the first is back, runs on an empty disk, or is done without. With 5 replicas the other three serve.
  That is as in 1.1.0. With sidelining it held only in the first minute, and during a change of members.
- The window ends for a shard once its absent replica is rebuilt elsewhere, after `--replace-after`. Three nodes have nowhere to rebuild it.
- A loss of power beside a machine that has long been dead needs `do-without`. That loses nothing if the disks are sound.

In return a voter counts as soon as it is back, an absence logs nothing, and a write's messages are spared a test. The engine is about 400 lines shorter.

## The data of format 5

Sidelining never changed Raft's majorities. So a sidelined voter is read as a voter, in summaries, entries, snapshots and backups, and an entry that sidelined or reinstated one changes nothing.

But such a disk may have ended a doubt without that voter, and not noted that it skipped it. Two guards made up for that, one [for the catalog](bugs/sidelining-splits-the-map.md) and one [for copies](bugs/copy-follows-a-spared-voter.md).
To keep them would have kept half of the code. So the name of the machine's mark now has the format, and the first start after the upgrade is never proven. It asks all voters, or notes whom an operator did without.
An upgrade without a dead node thus takes `do-without`, as one from 1.1.0 does.

We upgraded real clusters of commit 11942f21 in which n3 was sidelined: killed and stopped cleanly, with the entry in the log and in a checkpoint, and after a reboot that had spared n3. None served before n3 was back or done without, and each had every write.
A backup from that time was restored whole.

## The tests

The simulator keeps the fault that was made for sidelining, and its seeds: a minority goes dark, returns to one victim alone, and that one's disk is harmed (`sim/dark.go`).
The stories that needed a spared voter now require the wait (`dark_test.go`). The drill `region-old-disk` judged only the promise that is given up, and is gone.

    go test ./internal/verify/sim -run 'TestSeeds$' -first 50000000000000000 -seeds 500
