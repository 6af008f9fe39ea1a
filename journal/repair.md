# Repair: snapshots that need no sorting, and bad blocks that cost a few shards

A node with an empty disk was refilled at 40 to 50 MB a second, because each shard was retold as single writes, which the receiver sorted and packed again. A shard of gigabytes
could need one snapshot after another, and one bad block cost a node all its data. Now a snapshot carries the store's packs in the order in which the receiver will keep them,
which halved its cost, and hundreds share each commit. The log waits for a snapshot of any size. After a bad block the node starts again, and has only that block's shards copied.

On an idle machine, at 100,000 writes a second on 12 cores, **an emptied node refilled at 272 MB/s with a p99 of 47 ms** (one run at c3c5cb9, with `FILL=60 DURING=12`; 197 MB/s at 1a447ef).
At that rate [the drill of disks passes](#the-drill-at-full-size).

    go test ./internal/storage/store -run '^$' -bench Refill -benchtime 10000000x     # two stores, no network
    bench/refill ./waybill                                                            # three nodes under load

## What to send

| Option | Why not, or what it gave |
|---|---|
| Writes, as before | 3.9 µs a write for both ends, and 77 MB/s. The sender followed each pointer to its event. The receiver sorted twice. |
| Whole files | A table holds a slice of every shard on the node. Only on a cluster of three would the receiver want all of it. |
| A set of files for each shard | 2,000 shards would make 6,000 files at each checkpoint. |
| **Packs, in the receiver's order** | 2.1 µs and 164 MB/s. |

Those two rows are one run each of the first command, on six cores of a busy machine, with 16 shards on their way.

Texts are most of the bytes, and go as they lie. Heads and completion records are merged by the sender, or the receiver would get as many segments as the sender has, for each shard.
The writes that were still in memory follow as writes, in a commit of their own.

**The difficulty was the pointers.** A head says where its events are by epoch and pack number, and epochs mean nothing in another store. Our first plan was a table from the sender's epochs to the receiver's.
It would have had an entry for each checkpoint in the shard's life: 100 MB after a year, for each snapshot on its way. So pack numbers now count up through the whole store, and a receiver raises its count past those that it is sent.
A pack then keeps its number, and the table has one entry for each commit of up to 16 MiB. The price is about three bytes more for each pointer, before compression.

A snapshot used to gather each history into one place, and no longer does. A moved shard reads as it did before the move.

## What held the rate down then

- **One snapshot at a time under overload.** Each waits for about three commits and two rounds, whatever its size, so this was a limit of some 15 to 20 shards a second for each sender.
  On nodes of two cores, refills of under 1 GB took 8 to 12 s, and then 46 and 79 s, which we put down to this rule. So it went, with the fixed limit of 160 MiB/s.
- **32 places at the receiver,** each allowed 8 MiB and using under one. With them, `bench/refill` gave 119 MB/s at 100,000 writes a second on 12 cores, with a p99 of 50 ms, in one run.
  All snapshots now share one allowance of bytes.
- **Syncs.** With all that, `drill --scenario disks --seed 88002` at 100,000 a second failed worse than ever: 39 s for the first repair, 79 for the second and over 90 for the third, and waits of 18 s.
  The machine's host was taking over a core from it, but the first repair had hardly any data. The drill's disks are one file system inside another, and sync slowly. A snapshot waits for two commits and a
  replacement, which were 18 syncs in a row, and only 48 were on their way from each sender. We had tuned bytes, and the limit was waits. A commit now syncs its tables side by side, and 128 are on their way.

The same drill at 30,000 a second, with the nodes on five cores of a virtual machine, one run of each. The times are seconds until the node was ready.

| | Empty disk | Old disk | Empty, after an outage of 10 s | Old, after one | The survivors' overload after the first of those |
|---|--:|--:|--:|--:|--:|
| 48 on their way, and syncs in a row | 15.4 | 18.4 | 28.8 | 31.1 | about 13 s |
| 128, and syncs side by side | 5.2 | 7.3 | 34.0 | 34.4 | about 18 s |
| **And only 16 while overloaded** | 4.6 | 9.9 | 14.2 | 19.6 | about 7 s |

**So we were wrong to drop the rule for overload altogether.** We had thought that the budget for background work made it needless. But that counts only the reading of a snapshot, and not
its receiver or its three changes of members. Clients who are served first catch up, and then the repair has the machine too. One at a time was too few, and no limit too many.

**That drill still failed.** The last row's run went to its end, and so did one more with later changes to the client. In both, every node was ready within 29 s and no write was lost, but writes waited too long:
up to 12.5 s beyond an outage in the first, and 13.9 s in the second. A loss of power on all nodes, which needs no snapshot, took 12.4 and 12.5 s, so repair was not the only cause. [Below](#after-an-outage) is what we found later.

    waybill drill --scenario disks --seed 88002 --rate 30000 --shards 2000 --clients 2000 --node-cpus 0-4 --load-cpus 5-7

`bench/refill` with 650 MB, at 30,000 a second on six cores, gave 79 and 138 MB/s, in turn with 101 and 56 for the old code. That was before the change to syncs, and the machine was too noisy to tell the two apart.

Writing texts on a goroutine of their own gave 201 MB/s for 195, so we left it out.

## After an outage

We sampled each node's metrics every second of that drill. A survivor's rounds took 1.3 ms while the emptied node was down, and 5 to 10 ms once it was back, at the same rate of writes.
We first blamed the snapshots for taking the processors. A profile showed etcd's library instead. An owner adds the new replica as a learner at once, and a shard with a learner could not use
[the fast path](steady-replicas.md). So all 2,000 shards paid three times as much for each entry until their turn came. An overloaded node sends few snapshots, which made that last longest just when there was a backlog.

| Option | |
|---|---|
| Add the learner only when a place for its snapshot is free | Each place would idle through a change of members, and the queue would have to hold shards that have no member to send to yet. Not built. |
| **Leave a learner out while it waits for its snapshot** | The fast path already left out voters that are not live. It costs each shard one more fall back. |

To measure it alone, we made the receiver wait 9 s before it took any snapshot, and ran `bench/refill` with `RATE=20000` and `PROFILE`. The two builds ran side by side on a busy machine, three times.

| The two survivors' µs of CPU a write, while snapshots wait | Before | After |
|---|--:|--:|
| In the lanes | 32, 34, 40 | 9, 11, 12 |
| In all | 70, 79, 87 | 44, 52, 59 |

A refill that takes 2 to 4 s gains nothing that we could measure. Two planted bugs are new: the leader needs no follower while it has such a learner, and it forgets a learner whose snapshot failed.

Three smaller things showed in the same runs.

- **A crash loop made each start longer.** Recovery reads from the checkpoint before the last, and a node's first checkpoint knew of none but that. So the log to replay grew until the node lived
  through two. A first checkpoint now moves recovery up to itself if the log is longer than two checkpoints' worth. After 60 short lives in the simulator, 13 checkpoints' worth were left to replay before, and under 4 now.
  We had thought that no checkpoint completed. They did, and changed nothing. An ordinary replay took a quarter of a second of CPU in a profile, so we left its code alone.
- **Moving memory into huge pages** took 7 to 20% of a survivor with two processors, since a backlog makes the heap grow. An overloaded node now rests twenty times as long as it works at that.
  We did not measure the gain alone.
- **The first scrub reads heads first,** and the other tables in random order as before. After a loss of power that brings the heads into the kernel's cache in bulk.
  In a store of 1.6 GB with none of it cached, 48,000 reads of random heads took 0.8 to 1.2 s, against 1.5 to 2.2, in five runs each, in turn. That test was not kept.

## The drill at full size

    waybill drill --shards 2000 --clients 6000 --rate 100000 --window 1m --node-cpus 10-21 --load-cpus 22-31 --scenario disks --seed 88002

It passed in one run on an idle machine, at 62771f1, with its limits unchanged. None of 25,930,400 writes was lost, and the calm spell's p99 was 34 ms.

| Seconds | Until the node was ready (limit: 90) | The longest wait | That, once the fault was undone (limit: 10) |
|---|--:|--:|--:|
| An empty disk, and an old one | 5.8, 9.9 | 0.15, 0.61 | |
| Those and an old image, each with an outage | 12.0, 15.2, 17.6 | 11.0, 13.8, 13.5 | 5.2, 7.6, 7.3 |
| Cut files, and flipped bits | 15.2, 5.4 | 0.18, 0.24 | |
| A full disk, a failed sync, and a loss of power | 5.2, 3.4, 5.1 | 0.24, 0.22, 0.22 | |
| A loss of power, and failed syncs, on all nodes | 8.0, 8.7 | 7.7, 7.9 | 5.9, 6.3 |

At 1a447ef the repairs had taken up to 69 s, and the calm spell's p99 of 258 ms had left the waits unjudged. Much else became cheaper in between, so the changes above are only a part of that gain.

**The margin is in the waits after an outage, and it needs room.** On a machine that was several times overloaded, and before the change to learners, the same drill at 30,000 a second had waits of 16 s beyond an outage.
At 15,000, with the machine busier still, the survivors stayed overloaded and sent 16 snapshots a second each, so the fourth repair took over 90 s. Both runs were inconclusive, and neither lost a write.

## A store that stopped for good

The benchmark hung once. A commit waits while Pebble has 32 *sublevels* of tables to compact, and Pebble was compacting nothing. It goes by the most tables that any one key is in,
and we had taken the two for the same. But when shard after shard arrives, each table of lists overlaps only the one before. That is a new sublevel each time, and never more than two deep.
From then on the node could make no checkpoint. The wait was as old as the store, and needs histories of over 32 events, or deadlines, and a refill of more than 32 commits.

Pebble is now also told to compact at 24 tables, and a commit waits only for a compaction that is running. The store has no other wait on a decision of Pebble's.
The tests missed it because their few shards all wrote in every commit, and the simulator compacts by itself. `TestAStaircaseOfTablesDoesNotStopCommits` hung before the change.

## Who goes first

Wishes for snapshots are sorted at each beat by how many more replicas their shard could lose. So a repair overtakes a queue of moves, and a shard with no majority overtakes both.
Those have places of their own at the sender, and no budget. The receiver still takes all in the order in which they come.

    go test ./internal/verify/sim -run 'RepairsOvertakeMoves|WithoutAMajorityComeFirst'

In the second, 400 moves hold every ordinary place, and a shard without a majority takes a write before any of them ends. It fails if no wish counts as urgent.

## One snapshot is enough

The log after a snapshot was kept up to four times `--retained-log`, and only until the snapshot was installed. A shard that took longer to send got another, for ever.
Keeping the log without limit could fill a disk. It is now kept while it is under four times *the bytes sent so far*, and until the member has caught up.
A snapshot that moves at a quarter of the log's rate is then always enough, a stalled one lets go, and there is no timer. Only that shard's entries keep their places in memory.
With a shard of 2 GB, 10 MB/s of writes and 16 MiB of retained log, the node was ready after 9 s and one snapshot. Before, it got snapshots until the load ended.
At 6f09626, on a busy machine, it was 13 s and one snapshot.

## A bad block

| Option | Why not |
|---|---|
| Go on, and work around the hole | Every read, merge and checkpoint would need a path for it, and so would an owner with calls in flight. Those paths would almost never run. |
| Delete the replicas, and let the owners add new ones | It throws away votes and logs that are fine, and what may be the last copy of the rest. |
| **Start again, and salvage before anything else runs** | It costs the node's shards a failover. |

The store copies what it can read of the table, from both ends, and marks the shards between as lost. Such a replica keeps its seat and its log, and falls silent. Once the owner's state has passed
the end of that log, an ordinary snapshot replaces both. Raft's code did not change. In a store of 200 small shards, the test demands that a flipped bit or an unreadable sector costs under 50.
With real processes and 17 MB of events, one flipped bit cost 1 shard of 200: `go test ./test -run BadBlock -v`.

We first gave lost replicas a rule of their own for taking a snapshot. A planted bug showed that removing it broke nothing, so it went.

A sector that the disk cannot return counts as one that fails its checksum, [wherever it is](bugs/unreadable-block-never-mended.md).

What still costs the whole node: a table that is short or missing, a bad index or footer, a segment's filter or description, the notes, and the lists of long histories, which Pebble compacts.
A lost replica does not vote, so a shard with two of three lost waits for an operator, as it did before.

## Space

A segment was rewritten once half of it was garbage. Growing from three nodes to four moves a quarter of the shards, so their space never came back. The rule was made for expired records,
where waiting makes more garbage. Shards that have left make no more, so for them a tenth is now enough, when there is nothing else to do.
`go test ./test -run SpaceComesBack -v` grows a cluster from three nodes to six, and waits until the first three have under 60% of their bytes.

## The store's share of a write

We profiled the standard load in the store alone: 3.3 µs a write on each replica, of which the checkpoint takes 1.4, merges 0.6, and waking goroutines about 0.5, since Pebble hands each block to one.
No part of the rest is over 0.25. Larger blocks for texts would save some of the third, at most 3% of a write, and [made reading a history half as slow again](store.md#the-design). We left it.

In ten minutes at 50,000 writes a second on five cores, a node's store grew to 4.3 GB before compression. The node took 57 s of CPU in its first 58 s, and 61 in its last.
Each second's p99 was 53 ms on average in the first minute and 45 in the last. So nothing decays at that size, but it is not the best rate, and it all fits in memory.
