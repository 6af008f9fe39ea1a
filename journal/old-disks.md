# Old and empty disks

Raft is safe only if a replica remembers what it promised, yet operators replace disks and restore old copies. We weighed treating every restart as suspect, which stops shards whenever one machine is dead and another restarts.
We chose four cheaper checks, with which a node and its peers notice a disk that has gone back in time. With all four, none of 5,000 simulated runs gave a wrong answer. Without any one, at least 8 did.

## The problem

Raft is safe only if a replica remembers its votes and what it acknowledged. Operators replace disks and restore
copies. In a trial before the design, a wiped replica under its old id elected a lagging peer, which overwrote a
committed entry with no error. An old copy is worse than an empty disk: it passes all its own checksums.

## The design

Each layer catches what the one before cannot.

1. **A replica is bound to one disk's random id.** An empty disk has a new one, so its node comes back as a new learner.
2. **Marks.** Every packet says how far its sender's log is synced, and in which boot. Peers remember that, and show it to
   the node after a restart. A node that falls short sets its data aside and becomes an empty disk.
3. **Doubt.** The witness may be down. But a copied file has another inode and time of birth, so a node can tell
   that it *may* be old. Its replicas then stay silent until all their peers have answered.
4. **How far.** A witness that crashed has forgotten its last marks. So a replica in doubt also asks how far its peers
   have got, and helps no older log to win.

The fourth was not in the starting design. We took marks and doubt to be enough, until the simulator built the worst case
([bugs.md](bugs.md#an-old-copy-of-a-disk-lost-an-acknowledged-write)).

## What each layer is worth

    go test ./internal/verify/sim -run Options/old-disks -skip Options/old-disks/wiped -v -timeout 0 -options -seeds 5000   # at ff6e6da
    go test ./internal/verify/sim -run Options/old-disks/wiped -v -timeout 0 -options -seeds 1000

A seed counts under the first promise that it breaks. Only some seeds harm a disk, and one fault aims at the worst
case, so the counts compare the options and are no forecast.

| | Seeds | Replicas differ, or a wrong answer | Two owners in a term | Never mends | Other |
|---|--:|--:|--:|--:|--:|
| **All four** | 5,000 | 0 | 0 | 0 | 0 |
| A wiped node keeps its replica id | 1,000 | 47 | 10 | 13 | 169 |
| No marks | 5,000 | 62 | 12 | 21 | 0 |
| No doubt, and so no asking how far | 5,000 | 13 | 0 | 0 | 0 |
| Doubt, but no asking how far | 5,000 | 8 | 0 | 0 | 0 |
| Every restart in doubt | 5,000 | 0 | 0 | 31 | 0 |

"Other" is 125 seeds that gave up a healthy disk, and 44 in which the checker found no majority behind an answer.
That option has fewer seeds because in seed 2108 its nodes flood each other, and we gave up waiting for the end.

## What caution costs

The time from a follower's restart until it is ready, in simulated ms, as median / longest of 100:

| | The third node is up | It is dead |
|---|--:|--:|
| On its own disk | 449 / 999 | 1,449 / 1,999 |
| On a copy | 474 / 1,024 | never |
| Every restart in doubt | 474 / 1,024 | never |

With all peers up, doubt costs almost nothing. With one dead, a plain restart waits a second for its word and goes on. A
copy waits for as long as it takes, as the dead node may be the only one that holds a write.

## Ready, with a bad block unread

A drill flipped a bit in a table, restarted the node, waited for `/readyz` and destroyed another node. The first then met
its bad block and set all its data aside, which left some shards one disk of three. We first put that down to the drill, as
two failures at once. But the drill had done what the operators' page says. The node was searching its tables at 8 MiB/s,
and had called itself ready without waiting for the result.

| Option | |
|---|---|
| The drill waits longer after a flipped bit | Passes the test, and leaves every operator with the trap. |
| `/readyz` waits for the whole search | A terabyte would take over an hour at 256 MiB/s, at each step of a rolling restart. |
| **It waits for a hurried search, of 10 s at most** | Proves up to 2.5 GiB. A gauge tells what is left of a larger store. |
| Give up only the shards in the bad block | The real cure for the size of the loss, but the manifest and the log belong to all shards. Not built. |

Only the third was built. A node with 113 to 129 MiB of tables was killed, had one bit flipped and was started, ten times,
with the old and the new program in turn, on a busy machine:

| | Ready before it noticed | Noticed after | Ready on a sound disk after |
|---|--:|--:|--:|
| Before | 3 of 5 | 0.3 to 9.0 s | 0.9 to 1.5 s |
| After | 0 of 5 | 0.1 to 0.5 s | 1.1 to 1.4 s |

That was done by hand. `go test ./internal/storage/store -run Checked` holds the rule. What the hurry costs writes on a large,
loaded node was not measured. A block that goes bad while a node runs can still lie unseen until the next daily search.

## The case that is left

A roll-back below the file system leaves no trace. If no reachable node witnessed it, and the only other holder of a write is
down, the write is lost. Treating every restart as a copy would close that, and the starting design offered it as
`--strict-restart`. It was not built. The last rows show its price: with one machine dead, any restart of another
stops their shards, though two good replicas are up. That is a far more common day than a silent roll-back at the worst moment.
The simulator always lets one witness be reached, so its zeros say nothing of this case.
