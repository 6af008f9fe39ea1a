# The long log

**The problem.** A shard forgot its log within minutes: the shared log kept 1 GiB, and each entry needed 17 bytes of memory. In a test over three regions, a node that had missed 110 MB was sent 687.
A backup that paused began again, and nothing could follow every change.

**The choice.** Each checkpoint writes its entries once more, grouped by shard, and that is kept for 48 hours. It costs 3% of a node's processor time.
[`longlog/doc.go`](../internal/storage/longlog/doc.go) has the rules. All figures here are from a crowded machine, so trust counts and processor time over waits.

## Write it twice, or keep the shared log's files

Keeping the files costs no write. But a shard's entries lie in them one by one, among those of 2,000 others. We modelled that kindly, with an index that costs nothing.
The table has two minutes of a node's log at 33,000 entries a second, read with a cold cache, in two runs of `go test ./internal/storage/longlog -run none -bench . -benchtime 1x`.

| Entries a second, and ns of CPU each | Grouped by shard | The shared log's files |
|---|--:|--:|
| Writing | 224 ns | nothing |
| One shard, as for a move | 62,000 to 200,000; 3,000 | 8,000 to 10,000; 48,000 |
| A twelfth of the shards, as for one node that returns | 730,000 to 900,000; 580 | 170,000 to 440,000; 1,200 to 6,000 |
| All shards, as for a consumer | 2.7 million; 320 to 400 | 7 to 11 million; 40 to 85 |

The files win for a reader of everything, which was not the hard case. They lose for a move: one shard's 48 hours are 2.8 million reads, or five minutes, and a node has 2,000.
Their index would itself be grouped by shard at each checkpoint, and a copy that arrives would need files of the other kind anyway.

Not built: a file for each shard, which makes moves trivial but needs 2,000 syncs at each checkpoint.

## Finding an entry with no index in memory

Two days are 17,000 volumes. A binary search over them needs a row for every shard in every volume, which is 400 MB a day on a node that is nearly idle.
So the tables form a Fenwick tree: a shard that falls idle leaves a row in at most log2(n) later volumes, and a search opens as many. A start reads one file.

## What it costs the main job

Three nodes on two cores, at 45,000 writes a second from 16 hubs. The share is of one node's profile.

| | Share of CPU | Alone, ns an entry |
|---|--:|--:|
| First version | 6.0% | 346 |
| Writes bypass the kernel's cache | system calls: 2.1% to 0.2% | 224 |
| A round prefetches each shard's place on the tape | waits for memory: 1.8% to about 0.5% | |
| Both | 3.0% | |

In four alternating pairs of runs, the first version took 26.3 to 29.2 µs a write, against 25.4 to 27.5 without the log. We had guessed 2%, from the bytes alone.
Without the kernel's cache, a consumer that keeps up would go to the disk after each checkpoint. So the last tape stays in memory until the next.
Compression was not tried. A standard write takes about 240 bytes.

## Catching up

Old entries go as ordinary appends, so votes, commits and the link's window needed no change. Three things did.

- **A leader no longer knows the terms that far back.** Raft's library then goes back one entry in each round trip. In the simulator, a former owner that had missed 9 KB was sent 250.
  Now a refusal carries the follower's commit index, and the leader goes straight there.
- **A member must not send entries from before it joined.** Followers tell a true member from one of a fork by that. Eight stories failed when copies began to bring the log along.
  Such a leader sends a snapshot, as before.
- **A fixed rate is wrong for every machine.** The rate is now six times the load, plus a part that grows by a quarter in each calm heartbeat and halves in any other.

Three regions 12, 20 and 25 ms apart, at 8,000 writes a second. The nodes, the load and the delay line all shared three cores, and the p99 was 75 ms in calm.

| | Missed, MB | Sent, with new writes | Times the load | p99 in each second, ms |
|---|--:|--:|--:|--:|
| 64 MB/s, 2,000 shards | 123 | 143 | 12 | 265 to 583 |
| Paced, 2,000 shards | 103 | 113 | 8 | 122 to 206 |
| Paced, 200 shards | 91 | 101 | 7 | 83 to 176 |
| Away for only 3 s, 2,000 shards | 6 | 14 | | 127 to 324 |
| Away for only 3 s, 200 shards | 6 | 12 | | 89 to 190 |

The last two replay nothing from the long log. So on that rig the return itself, with its changes of owners, costs as much as the paced replay does.

On one machine without delays, `bench/catch-up` paused a node at 10,000 writes a second, again with everything on three cores. The p99 in calm was 13 to 64 ms.

| | Missed, MB | Sent, at most | Times the load | p99 in each second, ms |
|---|--:|--:|--:|---|
| A tenth of its data: `FILL=270 AWAY=30` | 74 | 110 | 5.2 | 151, 909, 377, 300, 248, 135, 114 |
| `FILL=35 AWAY=40 MEMORY=768MiB` | 98 | 122 | 8.2 | 425, 52, 99, 49, 53, 449, 284 |
| Before the long log: `FILL=20 AWAY=15 MEMORY=768MiB` | 38 | 67 | 8.0 | 306, 377, 136 |

**The goal of a p99 under 100 ms throughout is not met on these rigs.** In a profile of a shorter run with the first row's budget of memory, moving the growing heap into huge pages took a third to a half of each node's time.
With a small budget the replay's own seconds pass. The first second is slow without the long log too. The last two, when the shards go back, are not explained.

**We meant to replay only what is cheaper than a copy.** Once a copy carries the log, it never is cheaper: it has all that the follower missed, and the state besides. So there is no such choice.
The price is that a copy of a small, hot shard is mostly log, also when clients wait for it.

## Age

Cluster time may be wrong, and an idle shard's odometer stands still. So the log has a clock of its own, run by the node's stopwatch and saved with the manifest. The time that a node is stopped does not count.

The shared log uses its files again, and an idle node never overwrites them. Twice in `keep-log` it now moves through all its files, and deletes them.

## Damage

A bad block is a gap, and never an error. At first gaps were left to age out, but every copy made from that replica then had the gap too.
Now whoever reads into one, or receives one, has the node fetch it from another replica. The simulator found at once that replicas cut their blocks in different places.
A gap at the oldest end looks like age, and is not filled. Nothing searches for damage.
