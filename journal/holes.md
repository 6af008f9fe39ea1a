# Holes: events that a pointer does not find

A sweep of 1.4.0 [deleted live events](bugs/sweep-drops-an-arriving-shard.md). The race was small, but it [cost data](bugs/sweep-loses-every-copy.md) because nothing
found the harm, the harm cost a whole store, and no test could see it. This page has what was done about each. None of it needs a new format.

## One owner for what is live

| Option | Verdict |
|---|---|
| Hold `Store.writing` while looking at the slots | The first fix. It is right only while every reader remembers it, and two had already forgotten. |
| Keep a slot staged until the step that publishes its view, and read both in one method | Chosen. There is no gap left to forget, and no reader waits for a commit. |

A slot that a checkpoint hands out is now held in the same way. So any slot that has been handed out and is not in use is dead for good, and a chore can check
that before its commit. If the check fails, the node restarts with nothing deleted.

## Finding holes

| Option | Verdict |
|---|---|
| Compare each file's count of events with the marking's count of pointers | It reads no event file, but dead events hide missing ones, and the harmed files are those with dead events. |
| Follow every pointer | Chosen, after the checksums of each scrub. It walks in short parts, so that it keeps no erased file on the disk for long. |
| Do that only at the first start after an upgrade | Not built. Nothing on the disk shows that 1.4.0 has not run since, unless it is a file that 1.4.0 happens to delete. |

A new copy is checked while it is staged: after a snapshot, a restore's image and a recovery's copy. So it is checked before Raft knows of it, and nothing
else has to wait. A check after the installation would need each owner, old ones too, to hold back the change of members, and would still miss a sweep that
commits later. That case is the chore's own check's, and the scrub's.

`BenchmarkFollowPointers` has 2 million events of 122 bytes, ten to a record. These are three runs on a crowded machine, in processor time for each event:

| Work | Nanoseconds |
|---|--:|
| A copy, at both ends together | 1,350 to 1,470 |
| The check of that copy | 121 to 132 |
| The scrub's checksums | 64 to 92 |
| The scrub's pointers | 630 to 690 |

So a refill takes 9% more processor time. A start must now decode the store, at about 185 MB a second on each of up to four cores, before the node counts as ready.
It serves meanwhile. The time is spread evenly over decoding, merging and reading, so there was no quick gain.

No check is on a write's path. At 10,000 writes a second on four shared cores, three runs of the main job took 113 to 119 µs of CPU a write, and three of 1.4.0 took 116 to 122.
None had a wrong answer, and the run that was audited was clean.

## A hole costs only its shard

The first idea was to call such a shard lost, as for a bad block. But merges pass over the bad blocks of a lost shard, so it may later lack heads and completion
records with nothing to show that, and a recovery from it could apply a write twice. A hole has its own mark instead, an empty file that names the slot.
The shard's blocks are still checked, and a recovery takes it only if they are all sound.

## Mending from one sound replica

A lost replica used to fall silent, and wait for its owner to get past its log. That needs a majority without it. The sweep often harmed two copies of three.

| Option | Verdict |
|---|---|
| Fetch an image over the operators' API, which old nodes serve too | It needs an operator's token, which a node does not have. |
| Fill in only the missing events, and keep the replica in service | It could join several harmed copies. But it needs a new exchange, and reads and exports that refuse single events. |
| Wait with the repair until all nodes are upgraded | No old node would then be asked for a harmed shard. But `status` would have to call a harmed cluster healthy, or stall the upgrade. |
| Let a lost replica lead, only to pass its log on | Much of a leader's work reads the store. |
| The three steps below | Chosen. |

1. A lost replica takes any snapshot that has all that it had applied, and keeps its log from there on. An owner therefore needs no majority to mend it.
2. It votes, and takes a new leader's first entry. So a sound replica can become the owner, which is the only role in which 1.4.0 sends a snapshot.
3. A sound replica whose log is too short to win sends its snapshot all the same. The receiver adds the later entries from its own long log.
   At first any replica could do so. A planted bug then showed that only the ids of terms kept out one that a copy of the cluster had added, so the lost replica must now know the sender as a member.

These hold for bad blocks too. They also let a rebooted replica [wait for a lost one's log](bugs/damage-and-rollback-lose-a-write.md).

## Filling in single events

Snapshots left two cases. Every copy could have holes, but [not the same ones](bugs/recovery-takes-one-harmed-copy.md). And the sound copy could be [further behind than the long log reaches](bugs/sound-replica-too-far-behind.md).
So a replica that lacks only events, in a shard without a leader, now copies itself and asks the other copies for each hole on the way (`node/fill.go`). A forced recovery does the same, and gives up only what nobody has.

A position names an event only until its history is deleted, or erased with its record. Two copies that have applied different amounts may so have different events there.

| How to tell | Verdict |
|---|---|
| Compare the heads | Wrong. A new history can have the length of the old one. |
| Compare the events on both sides of the hole | Often there are none, as a sweep took all of a record's. |
| Compare the histories' incarnations | Only a history that a cursor has read has one. |
| Read the log between the two copies | That is what the second case lacks. |
| Look for a note of the history's end, from the earlier copy's moment on | Chosen. Cursors already need those notes. They last as long as outcomes. |

For a copy that is further behind than that, the second and third ways are used where they apply. The rest is [in doubt, and the operator decides](bugs/recovery-passes-over-a-sound-copy.md) (`node/donors.go`).

Each hole costs one round trip, so a shard with very many is slow to mend between regions. A try that meets an event which nobody has is thrown away, and the node then rests for as long as its tries took.

## What is left

- A node of 1.4.0 that meets a hole still sets its whole store aside. So a harmed replica [waits for its fellows' upgrade](bugs/mending-sets-old-nodes-aside.md), which the third option above had been thought to rule out.
- A copy with a bad block among its heads, cuts or completion records [can't be filled in](bugs/sound-replica-too-far-behind.md). One among [the events in its tree](bugs/copied-events-are-not-holes.md) can.

## Tests that see this kind

| Test | On 1.4.0 |
|---|---|
| `TestEverythingAtOnce`, with trims and with delays in every file operation | It found nothing in 50 runs. Its commits seldom compete for the lock. |
| `TestArrivalsOnASlowDiskLoseNothing`: eight copies arrive side by side, with the same delays | It failed in 3 of 10 runs, each within a second. |
| `TestRefillsUnderTrimsLeaveEveryReplicaWhole`: real nodes, with manifest syncs of 30 to 300 ms | It failed at the fourth refill, after 54 s. |

With `-tags invariants`, each commit follows the pointers that it could have broken, and panics before a new hole is durable. Nodes of that build also delay their
store's files, and the tests of real nodes build them so. `TestACheckpointReadsNoOldRecord` counts reads, and so cannot pass in that build.

    go test -tags invariants ./internal/storage/store -skip TestACheckpointReadsNoOldRecord
    go test -tags thorough,invariants ./test -run UnderTrims -copies 50

A node now mends a hole by itself, which would hide one from an audit. So a drill fails if any node's log names one. A drill also ends by reading every history from each of its replicas,
but its load still has no large trims. The simulator does not run the filling of holes, which is in package `node`. The simulator still never switches tasks within a commit, as the store's lock is a real one. Its scrubs do follow pointers.

With the fixes, the three tests of `trims_test.go` made 200 refills, 50 restores and 60 forced recoveries. `strace` delayed each start's manifest syncs by 0 to 300 ms.
After each round every event was read from every replica, and no node met a hole. They found no other bug of the store. A drill of 90 s with invariants passed too.

In another run 1.4.0 itself harmed 12 of 16 shards on one node and 10 on another, eight of them on both. The cluster mended itself in a node-by-node upgrade, within seconds of each start.

## Sweeps on a full disk

A lone node had 188 MB on a tmpfs, and a third of its queues were trimmed. Another program then kept the disk at 5 MB free, or at none, for over two minutes.
No event was lost. With 5 MB no file's copy fitted, so the sweeps were broken off and tried again, at about 4 MB of writes a second, and the trimmed events stayed until there was room.

A second run had 125 MB on ext4, and deleted or trimmed half of the queues just before the disk was filled to its last block. The disk was then kept at 0, 5 and 12 MB free for 31 s each, with a kill of the node in each spell.
The node came back each time, and put off 40 merges. With 12 MB free its sweeps went on. All 9,500 kept events were read back, no scrub found a hole, and the store ended at 84 MB.
