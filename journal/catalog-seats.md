# The catalog beside a dead machine

With [statements](statements.md), shards serve when a machine reboots beside a dead one. The catalog still stopped if both machines had seats and shared a shard, and with it the rebuild of the dead machine's replicas.
In format 9 the catalog now outlasts that, and any number of further reboots in turn. The wait for a rebuild no longer starts again with each balancer.

## The problem

A rebooted member may be on a disk that was put back, so it runs only once the seated nodes that share a shard with its node have shown their marks.
If two seated nodes shared a shard, the death of one and a reboot of the other therefore left one member of three.
`TestShardsServeWhenAMachineRebootsBesideADeadOne` shows that state. Each new balancer also began the five minutes of `--replace-after` anew.

## The options

| Option | Verdict |
|---|---|
| Let the member go on by a statement, as replicas do | Not built. A statement tells nothing of etcd's log, and closing a link does not stop etcd's messages. To relax this wait [once split the map](bugs/sidelining-splits-the-map.md). |
| Five seats | Needed, and not enough. Each rebooted member whose node shares a shard with the dead one goes on waiting, so the second such reboot leaves two of five. |
| Take a silent node's seat away sooner | Not built. Every reboot would then move a seat, and it does not help on exactly five nodes. |
| **Five seats, and the others replace a waiting member** | Chosen. No rule of waiting is relaxed, so we built no new model. |

## The design

**Five seats** (`placement.SeatCount`). The cluster needs five nodes that are neither draining nor gone. It keeps three seats if five would put most of them in one zone and three would not.
Format 8 keeps three too, as a balancer of 1.3.0 would take the other two away again. The all-clear still needs only three seats, all filled.

**A waiting member is replaced** (`ReplaceWaitingMember`). Once a node's replicas have gone on without a peer, its member gets [the one repair for every fault](catalog.md#one-repair-for-every-fault):
a majority of the other members remove it, its files are deleted, and it joins as a learner. The old files never vote. While the others have no majority, the files stay and the member waits as before.

**Every seated node times the silent nodes** (`balancer/standby.go`). A node that is not the balancer calls the roll every 4 s, which needs no catalog. That works in format 8 too.
From format 9 on, the answers of seated nodes include their waits, and a node that has restarted or is newly seated takes over the shortest.

| How else to keep the wait | Why not |
|---|---|
| Note its start in the map | The catalog may be down when the silence begins, and the map would need a clock that all trust. |
| Go by how long each peer has been out of contact | A new balancer must also know who has just returned. Otherwise the last nodes of a zone that is coming back would be replaced at once. |
| Have every seated node take surveys | A survey lists all shards, and runs in each node's round. A roll call does neither. |

## What we measured

These are tests of real nodes, in `test/five_seats_test.go`.

| Test | With the change | Without |
|---|---|---|
| One of five seats is dead, and two others reboot in turn | The catalog takes an edit during each reboot, and has four voters after each. | With five seats and no replacement, the fourth voter never returns. |
| The balancer's node is restarted as soon as it is elected, and `--replace-after` is 15 s | The rebuild begins. | If each balancer starts the wait anew, the rebuild has not begun after 180 s. |

The second test passes even if no waits are taken over, as some seated node runs for all of the 15 s. That part has only the tests of `balancer/absence_test.go` and `catalog/rollcall_test.go`.

We also ran six nodes once with a retrying client on each of 64 shards. One seated node was switched off, and the other four rebooted in turn. The catalog had four voters after each reboot, and the dead node's replicas were rebuilt.
Of 20,759 writes none was answered wrongly, and the longest wait was 4.7 s.

## What is left

- Three or four nodes, and five with most in one zone, still have three seats.
- A dark zone may take two of five seats. If a third reboots and shares a shard with one of those, the catalog stops until the zone is back. Writes go on.
- A member is not replaced while its node's replicas wait too, as when a death and a reboot come within 2.5 s. The catalog then runs on three of five until the dead node loses its seat.
- A node whose disk is stuck or can't be opened answers the roll call, so a new balancer waits for that node anew.
- A seated node that has long been cut off from one other node replaces that node as soon as it becomes the balancer. It used to do so five minutes later.
