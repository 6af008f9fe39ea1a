# Committing ahead of the owner's disk

An owner answered a write only once its own disk had it, even if both followers had it already. So every hiccup of a disk held up the third of all writes that its node owned, although two disks of three were at work.
We could leave that to the [transfer of a slow node's shards](slow-is-not-dead.md), which takes seconds, or count the followers alone. We now do the latter, as section 10.2.1 of Ongaro's thesis allows.
With a busy neighbour on one node's disk, p99.9 fell from 58 ms to 25. Where all disks are alike it changes nothing.

## The numbers

    bench/busy-disk bin/waybill --rate 20000 --scanners 500 --hubs 90

Three alternating runs each on an 8-core virtual machine, in ms:

| | p50 | p99 | p99.9 | The longest |
|---|--:|--:|--:|--:|
| The owner waits for its disk | 7.9, 7.9, 8.2 | 24, 23, 29 | 56, 58, 58 | 84, 79, 87 |
| It does not | 8.1, 8.1, 8.0 | 16, 16, 13 | 25, 31, 15 | 41, 50, 22 |

We had [turned this down](by-the-packet.md#what-limits-it-now), as the owner's sync starts a round trip sooner. That holds for three nodes on one disk: timed within one run at 300,000 writes a second,
the mean from proposing to applying would fall by 0.01 ms. The benchmark on one machine could never have shown the gain.

## What had leaned on the old rule

"An applied entry is on this node's disk" was assumed in three places.

- **How far a log is synced** was searched for only among unapplied entries. A leader that falls back must hold its peers' messages until its *whole* log is synced, so the search now goes further.
- **Reading entries back**, for a lagging member of five or for a backup, would have failed on one that is not yet written. Both stop at `Raft.Readable`.
- **A checkpoint** must not be ahead of the log. It was already finished only after a sync of all that had been logged.

An owner that loses power may now come back without an entry that it has answered for. It never acknowledged that entry to anybody, and two others hold it, so it cannot win an election without it.

Only the fast path does this. The Raft library still applies nothing that its own disk lacks.

## Tests

[The differential test](differential-test.md) demanded that a replica applies exactly what the library has committed and its own disk holds. For a leader it now demands exactly that, and what the library's
count of the followers makes a majority. That the disks of a majority really hold each applied entry is checked as before. `TestOwnerCommitsAheadOfItsOwnDisk` stalls the owner's disk, with and without a follower's, and then cuts its power.
