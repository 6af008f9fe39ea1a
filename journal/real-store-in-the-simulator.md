# The real store in the simulator

The simulator ran Raft, the log and the owners, but kept applied state in a few maps. So the code that holds all the data for good, a merging tree of our own on top of Pebble,
never met an election, a move or a crash in the middle of one. We could run the store with its goroutines and lose exact replay, or take its background work into the simulator's hands.
We took it: merges run as coroutines, and every answer is checked against the maps, which still run in step. Seeds replay exactly, and each costs about a fifth of a second.
The first 2,200 found a way for a loss of power to make a healthy store look damaged.

    go test ./internal/verify/sim -run 'TestSeeds$' -v -timeout 0 -first 3000000000000000000 -seeds 10000
    go test ./internal/verify/sim -run 'Planted/^store-' -v -timeout 0 -planted

## Replaying a database

Pebble does four things on goroutines of its own. Each needed an answer.

| What Pebble does | What we do |
|---|---|
| Compacts | It is turned off, and the store compacts in the commit that passes the same threshold. |
| Reads tables for statistics | It is turned off. It would find damage at a moment of its own choosing. |
| Deletes old files | It goes on. Deletions are not counted, each file has dice of its own, and a store is opened and closed before a file is picked for damage. |
| Writes a table's blocks | The caller waits for it, and small tables reach the file in one write. |

The store's own tidier is a coroutine. It stops after every few items and before each commit, for up to two simulated seconds. A checkpoint in turn lets it take some steps just before its own commit.
That gives the races that matter, a merge that began before a checkpoint and ends after it or the reverse, with no two things ever running at once.
Staging a snapshot is a coroutine too, which stops between parts of the stream. 100 seeds were run twice, and had the same packets and the same counts of merges.

**A crash in the middle of a commit** cannot be had by stopping Pebble, which holds locks and would be leaked. And an error is something else: Pebble cleans up after one.
So the file system takes an image at the chosen write, the call runs to its end, and the machine goes on from the image. The image keeps all, none or any part of what was not synced.
The model cannot know whether that commit took effect, so the simulator opens a copy and looks. Either answer is right, and anything else is a failure.

## Why the maps stay

We first meant to rely on the checks of clients' answers. But followers answer nobody, so a follower's store is read only if it later owns the shard, or at the end of the run.
With the maps in step, a whole shard is compared after each start, checkpoint and snapshot, and a failure is near its cause. Of the first 15 planted bugs, 8 were caught by the very first seed.

## What it found

**A manifest could be named before it existed.** At each start Pebble writes a new manifest and syncs it, creates a marker file with its name, and only then syncs the directory.
A file system may keep the second name and not the first. The store then called itself damaged, and the node set its data aside. Power that fails again while all nodes start could have done so on several at once.
We do not know of a file system that orders names so, and ext4's journal does not. The store now syncs the directory before any marker is made. Two of 2,224 seeds showed it.

- *Siblings.* The other names that point at files are tables in the manifest, where Pebble does sync the directory first, and our own mark, which is renamed after the commit that it stands for.
- *Why the tests missed it.* The store's model test also keeps unsynced names at random, but plans its crashes only after `Open` has returned, and that is where manifests are made.

Eight more of those seeds were the simulator's fault. It cut short a file whose bytes were synced and whose name was not.
After both were mended 10,000 seeds passed, with 62 hours of simulated time.

**Later the same seeds guarded [a new snapshot format and the salvage of bad blocks](repair.md).** They found that a salvage could walk into the very block that it was working around, and so fail at every start.
That took a node with a staged snapshot and no shard yet. It came up by accident, when a planted bug was "caught" for a reason that had nothing to do with it. Read why a test failed, even when it should.

## What is left out

- Errors that the disk returns to Pebble. The store's own test fails each write in turn.
- Pebble's own choice of compactions, and races between goroutines. The store's other tests run with both.
- The checkpoint's trigger goes by the model's count of bytes. The real one moves in steps larger than a simulated checkpoint.
