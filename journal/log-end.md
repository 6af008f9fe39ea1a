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
That holds neither for a node without peers nor for [an end that cannot be read](bugs/unreadable-tail-loses-writes.md). And [a majority with garbled ends](bugs/garbled-ends-lose-a-write.md) waits for an operator.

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

## A blank sector, with the holder in reach

This was the rule of 1.0.0. [A stricter one](old-disks.md#the-rule) has replaced it, and closes what remained.

A second review zeroed one sector of that last write, and started all three nodes together. The write was lost, although a node that had it was up. We had taken
"a peer can be reached" to mean "a witness can be reached". But a peer logs the marks that it sees only later, so one that is killed at the same moment has the entry and not the mark.
Raft then lets any two of the three elect a leader.

| Option | |
|---|---|
| A blank sector before a sound one of the same batch is damage, or the reverse | Wrong. Sectors reach the disk in any order, and a new file is blank, so a loss of power leaves both. |
| Never leave a sector blank, so that any blank one is damage | Would catch zeros with no peer's help, but not old content. Every new file must be written twice, and existing logs have blank sectors. Not built. |
| Take care only after a torn batch | A batch whose header is zeroed looks never written. |
| **After every restart, let the longest log within reach win** | Two small messages for each peer of each replica. No file or message changes. |

The replica asks as one in doubt does, but only peers that it hears from, and it deposes nobody: it follows a live owner at once. It only withholds its vote and its campaign,
so it can cost time and nothing else. That ends when it has applied an entry of its leader's term, or has held an election up for 4 s, as the longest log may be on a disk that has stalled.
Its price is that after a loss of power the longest log wins first, and the preferred owner gets the shard by a transfer.

Our first version compared only logs. In 3 of 4,000 seeds the zeroed sector held a *vote*, and a term got two leaders. So the replica also gives no vote in a term that a third replica had reached.

**What remains.** If the holder is out of reach, the other two still go on without the write. When the holder returns it may prove the bad disk stale, which leaves
two replicas that have applied different entries, and the shard stalls. Both histories may hold acknowledged writes, so no program should pick one.
The operator had to: in the review's case, emptying the node that had lagged and recovering the shard brought back all 40 writes,
and emptying the holder kept the loss. `waybill status` did not name this state. The rule also guarded only elections: a restarted replica still followed an old leader that never stopped.

The simulator had missed this because it rolled a disk back only when it could deliver a witness's mark. Now the tight seeds end by zeroing a sector of a bare majority's last write, and starting all nodes together.

    go test ./internal/verify/sim -run 'BlankTail|LongestLog'
    go test ./internal/verify/sim -run PlantedBugs/reboot- -planted -v

## Why the tests missed the flipped bit

The simulator flipped bits and cut files, but only if the log noticed by itself or a peer could be made to testify. That condition was written to keep the fault
inside the promise, and so it encoded the bug. It is gone for files. A new fault stops a bare majority in the instant after it has answered, and damages the last write of one of them.

The simulator also tore writes at any byte. Such a tear can leave exactly what a flipped bit would, so no log can call the one harmless and the other damage. Writes now tear
into any subset of their sectors, and a doubt after that fails the run. Tears at a byte remain, and count toward the minority of bad disks.

    go test ./internal/storage/wal -run 'Flipped|Truncation|Missing|TornSectors'
    go test ./internal/verify/sim -run 'PlantedBugs/(damaged-tail|lost-last-file|doubt-not-saved|torn-write)' -planted -v
