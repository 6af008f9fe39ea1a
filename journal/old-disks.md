# Old and empty disks

Raft is safe only if a replica remembers what it promised, yet operators replace disks and restore old copies. We weighed treating every restart as suspect, which stops shards whenever one machine is dead and another restarts.
We chose four cheaper checks, with which a node and its peers notice a disk that has gone back in time. With all four, none of 5,000 simulated runs gave a wrong answer. Without any one, at least 8 did.

That was 1.0.0, and it was not enough. Independent tests then lost writes to one old disk with `cp` and `mv`. Now [a restart is trusted only if it is proven](#the-rule), and we pay for that in availability.

The guesses about which of two disks is the bad one have since given way to [ancestry](ancestry.md), and most of the cases that are left here with them.

## The problem

Raft is safe only if a replica remembers its votes and what it acknowledged. Operators replace disks and restore
copies. In a trial before the design, a wiped replica under its old id elected a lagging peer, which overwrote a
committed entry with no error. An old copy is worse than an empty disk: it passes all its own checksums.

## The design

Each layer catches what the one before cannot.

1. **A replica is bound to one disk's random id.** An empty disk has a new one, so its node comes back as a new learner.
2. **Marks.** Every packet says how far its sender's log is synced, and in which boot. Peers remember that, and show it to
   the node after a restart. A node that falls short sets its data aside and becomes an empty disk.
3. **Doubt.** The witness may be down. But most copied files have another inode and time of birth, so a node can often tell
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

## What caution cost in 1.0.0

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

After 1.0.0 we [took the second option](bugs/ready-with-a-store-unchecked.md), and paid its price.

## The rule

A roll-back below the file system leaves no trace, nor does `rsync` over the directory. If no reachable node witnessed it, and the only other holder of a write was
down, 1.0.0 lost the write. We knew, and had left it for its price: with one machine dead, any restart of another would stop their shards. The simulator always let one witness be reached, so its zeros said nothing of this.

Most of that price can be saved. A process restarts far more often than a machine, and the machine's memory is not rolled back with its disk. So a node keeps its latest mark there.
[ARCHITECTURE.md](../ARCHITECTURE.md#disks-that-go-back-in-time) has the rules. They are safe because whatever a replica voted for or acknowledged, the candidate or leader that counts it is another voter, and that one is asked.

| Tempting | Why not |
|---|---|
| Three answers of four will do | The fourth may be the leader, which still counts the forgotten acknowledgement. |
| Ask the replica's own members | They are as old as its disk. So it asks the newest that anybody names, and whoever calls it: in one seed of 10,000, nobody else knew of the one replica that was left. |
| A disk that falls short of its own mark is set aside | Putting back all nodes, or a cluster of one, would set everything aside. |
| A time-out ends the wait | It would turn any long absence into a silent loss. |
| An empty disk never excuses its voter | A loss of power that kills one disk would need an operator. So it does, unless something tells against our own. |
| Every voter's whole log counts | One with a bad block stays silent until it gets a snapshot. If its log was the longest, nobody could be elected to send one: 2 seeds of 13,000. |
| A mark in memory is proof enough | The directory may be copied to another machine, run there, and be started again on the first. So peers log a new boot before they answer it, and keep the marks of earlier disks. |
| The mark goes in any folder | One on a disk may be old after a loss of power, and so prove an old disk. |
| A peer's mark always condemns | The peer may be a copy that has run with other copies. |
| A disk in doubt heeds any suspect peer | That too may be such a copy, whose log would then win. [Its marks must rule that out](bugs/moved-node-and-old-disk-wait-for-ever.md). |

## What it costs

- **Availability.** While one node is down or its disk stalled, a reboot of another stops the shards that they share, and the catalog if both have seats, until it returns, runs on an empty disk, or
  [an operator does without it](../docs/repair/node.md#shards-wait-for-an-absent-node). With all peers up, a reboot costs a round of questions and one sync of each peer's, and deposes no owner. A restart of the process costs nothing new.
- **Processor.** Each sync of the log costs three stores to mapped memory, and no system call: `go test ./internal/storage/rundir -bench Keep` gives 33 ns on a busy machine. All the writes of a round share that.
  The whole, with every other fix up to `7ae1057`, costs nothing that we could measure. In four alternating runs on an idle machine, 1.0.0 took 45.8 to 49.1 µs of CPU a write, and that commit 43.8 to 48.7:
  `waybill bench --rate 100000 --duration 20s --server-cpus 0-11 --load-cpus 12-27`.
- **Format.** The fuller answers need format 4. Until then a replica waits for the same peers, and for all of its placement, but goes by its own members and by their disks' ids.

## The cases that are left

- Two bad disks of three that held the same write: both put back at a reboot, or one lost or with a bad block, and the other put back with no sign. [Nothing can tell these](bugs/two-bad-disks-lose-a-write.md) from a loss of power.
- Likewise a shard with one voter after a reboot, and a virtual machine that is put back with its memory.
- A directory that returns to a machine which still has its mark, after more than four other disks, or among peers that were all away while it ran elsewhere.
- A rehearsed copy whose original has not run since it was made passes every mark. It [can still condemn](bugs/copy-of-a-stopped-node-condemns-sound-ones.md) a sound disk that is in doubt: before format 4, or if the volumes of only a few nodes were copied.
- A wait that needs an operator: a disk has gone back beyond a restart, and its only witness has run as a copy since that disk last saw it. A rehearsed copy looks the same.
- A wait that `finalize` or an operator ends: a suspect disk whose shard's other members were replaced while it was away.
- An excused voter [may hide a move](bugs/old-disk-and-reused-former-member.md), if a member was away throughout it, and it was to a node that the old map lacks or lists as gone.
- A wait that needs an operator: the only witness against an old disk is [a disk that has replaced another](bugs/old-disk-waits-for-a-new-one.md).

No real machine was rebooted for this, and neither systemd nor Kubernetes was run: the tests delete the folder.

    go test ./internal/verify/sim -run 'Reboot|GoesBack|OldMachine'
    go test ./internal/verify/sim -run PlantedBugs/reboot- -planted -v -timeout 0
