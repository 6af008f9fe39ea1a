# The end of the log

One flipped bit in the last batch of a node's log looked like a write torn by a loss of power. The node cut the batch off and voted as if it had
never acknowledged it, and a write was lost although another node held it. We could distrust every bad last batch, sync twice, or give each disk
sector a checksum of its own. We chose the sectors. They cost 0.8% of the log's bytes and no second sync, and in the simulator no torn write
raises a doubt, while all damage to the last write does.

## The bug

An outside review stopped one node of three, had the other two acknowledge a write, killed both, and flipped one bit in one copy. That node and the one
that had missed the write elected a leader, which overwrote the entry on the third.

We knew that a bad last batch "can't be told from a torn one", and a test even said so. We relied on the peers, which remember how far a node had synced.
But the only peer that knows of the last write is the one that holds it too, and the loss matters exactly when that one is down.

## Options

| Option | |
|---|---|
| Any bad last batch puts the disk in doubt, as in "Protocol-Aware Recovery" | Safe. But after a power cut many nodes have one, and a node in doubt waits for *all* its peers. One machine that fails to boot would stop its shards for good. |
| A second write, after the sync, says that the batch is whole | Doubles the wait for the disk. Written without a sync of its own, it leaves the same window. |
| etcd's rule: a bad record is torn if one of its sectors is all zeros | Needs files that are zeroed beforehand. Ours are recycled, which halves the cost of a sync. |
| **A checksum in each sector** | etcd's rule, made to work over old data. A disk writes a sector whole or not at all, so after a power cut every sector is a sound old one or a sound new one. |

None of the losers was built. The first is planted in the simulator as a bug, `torn-write-taken-for-damage`.

What follows a garbled sector was a second choice. Other damage makes a node set its data aside. But a disk that breaks its promise in a power cut may do so on
every node at once, and then no copy would be left. So the node keeps its data and starts *in doubt*, as [an old copy](old-disks.md) does: each replica asks all its peers how far
they got, and helps no older log to win. The doubt is saved before the log is touched, or a second crash would forget it.

## Siblings

We asked of each recovery path what it guesses.

| Path | Before | Now |
|---|---|---|
| The newest segment is cut short | Passed for a file whose growth was never synced. Any number of batches were lost. | A file is durably longer than its log before the log grows, so a cut shows. |
| The newest segment is deleted | Unnoticed, if no spare had been made after it yet. | A spare always follows the segment in use. |
| A bit flips in the first batch of a new segment | The segment passed for a spare. | Its first sector is checked. |
| Pebble's manifest | Takes damage for a torn write. | No change: the store's mark already shows it. |
| The identity file, the catalog's sealed files | Replaced by a rename, with a checksum. | No change: they never guess. |
| The catalog's own log, which is etcd's | Takes a file that was cut short for a torn write. | No change. It holds placements, on which no answer depends. |

One case is left, and no log that syncs once can close it: a disk that gives back the last write's sectors as they were before, or blank.

## Why the tests missed it

The simulator flipped bits and cut files, but only if the log noticed by itself or a peer could be made to testify. That condition was written to keep the fault
inside the promise, and so it encoded the bug. It is gone for files. A new fault stops a bare majority in the instant after it has answered, and damages the last write of one of them.

The simulator also tore writes at any byte. Such a tear can leave exactly what a flipped bit would, so no log can call the one harmless and the other damage. Writes now tear
into any subset of their sectors, and a doubt after that fails the run. Tears at a byte remain, and count toward the minority of bad disks.

    go test ./internal/storage/wal -run 'Flipped|Truncation|Missing|TornSectors'
    go test ./internal/verify/sim -run 'PlantedBugs/(damaged-tail|lost-last-file|doubt-not-saved|torn-write)' -planted -v
