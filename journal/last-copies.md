# Last copies, cold copies and untrue reports

An outside review flipped one bit on each of three nodes. They founded a new, empty cluster, said "never written" of an acknowledged write, and deleted the old data.
It also found that a copy of the directories could rewrite a live cluster's map, and that `status` called a dead cluster well. All had one cause: a node took the *absence* of
something for proof. We could teach the automatic founding more signs of an earlier life, or have an operator found a cluster, once. We chose the operator, since three empty
disks leave no sign at all. Deleting and reporting now need positive evidence too. In all four of the review's trials the nodes now answer `UNKNOWN` and keep every file.

Nothing here was a matter of speed, so the options were weighed by reasoning, and then by tests that fail without them.

## What was taken for proof

| The node saw | and concluded | It now needs |
|---|---|---|
| No founder has a map | This is a new cluster | `waybill init`, and no founder with data, set aside or not |
| `data` has no identity | It is mine, and damaged | The file `waybill-format-N`, which it writes before anything else |
| I am ready | What I set aside is not needed | Every shard of *that* cluster settled, on disks that answer |
| I have three folders set aside | The newest never caught up | Nothing: it may hold the last copy of a later write. At 16 the node stops. |
| Nobody with another disk has my name | I have moved | Nobody at the old address, asked by itself and by the catalog's nodes |
| My replicas once caught up | I am ready | Its shards have owners now |
| etcd lists a member | It is up | A read through that member |
| A voter's node answers | That replica is up | An answer from the replica's own disk |

## Facts that must outlast damage are names

The directory's format, and the cluster that its data is of, are needed just when its files can't be trusted. So they are the names of empty files, as Pebble's markers are,
and a folder that is set aside carries the cluster's id in its own name. We first meant to leave that marker inside the folder. But a crash half-way through deleting it
could remove the marker first, and the rest would be nobody's for good.

The identity holds the format as well, under its checksum. That lets a directory survive the loss of its marker, and makes the previous program, which knows no marker, refuse it.

`initdb` refuses any directory that is not empty. We refuse only a stranger's files under one of our four names, since people keep logs and `lost+found` beside a node's data.

One exception to "settled" remains. On a disk that can't hold its data twice, the node could never catch up. There it is enough that every shard has an owner and a majority whose disks answer.
Before, an owner was enough, though an owner that has lost both followers goes on saying so for a moment.

## A mistake in `init`

A founder that says "no map" at a roll call drops any map that is on its way to it. At first every `init` called the roll in that way, also after the founding.
Under the race detector, a test whose operator never stops asking kept a founder from its map for 90 s. Now the first of the two calls only asks.

## A copy or a move?

A copy at a new address and a node that was moved there have the same files and the same flags. Only the original can tell them apart, by being alive.

| Option | |
|---|---|
| A flag that says "I have moved" | Safe until it is left in a unit file, which is then copied with the rest. |
| Tell by the inode that the files were copied | A move to another machine is a copy too. |
| **Knock at the old address** | Chosen. Each process has a random id, so a copy is not taken for the node itself, as it was by its disk id. |

Something that accepts the connection and stays silent may be a paused node, so the copy waits. The catalog's nodes knock too, in case only the copy can't reach the original.

The review saw only the map being rewritten. But the copy had also opened links to the live nodes, under the original's id. By our reading, they would remember its marks, and at the original's next start
prove *it* stale. So a displaced node now opens nothing until the map has its address, and peers refuse a link from any other. That also fences an original that returns after it was replaced.

If all addresses change, the edit needs the catalog and the catalog needs the addresses. Editing etcd's members off line would be a second way to repair it, so we use the one there is: a rebuild from the map.
The founders meet at their new `--founders`, and the first displaced one rebuilds, if they hold most of the seats. All founders must answer. With "a majority has answered" two could each think themselves first.
A rebuilt member does not wait for its disk to be vouched for: it has nothing to forget, and the peers that could vouch may need it to find the node.

What is left: while the original is stopped, a copy does take its place. If it is old, the marks show that, and it catches up as an empty node. If *all* originals are stopped, the copies
become a second cluster with the same id. Nodes that stayed behind ignore it, unless they have lost their own map.

## Siblings

We read every place that deletes, founds or reports health.

- **Found and mended:** the fourth and last rows of the first table; a node that had lost only its map took that of any cluster and ran its old store in it; a stranger's `lock` was emptied and
  `revocations` overwritten; `status` named a dead balancer; the console said "Healthy" with the catalog down, and "catching up" of any node that was not ready.
- **Sound:** a catalog member's files go only after a majority has removed it, or a rebuild has replaced it. The log and the store delete only inside `data`. `bench` and `drill` delete only directories that they made.
- **Tried by hand,** on every node of one and of three: deleting the store, the log, both, the catalog, the map, the identity, and each marker. Without a marker the cluster serves. In the other cases it waits, and `init` refuses.
- **Left:** a cluster that has lost every copy of its map waits, though its records are whole.

## Bringing it back

The documents told operators to try set-aside data before they accepted a loss, and there was no way to. Renaming the folder does not work: the damage, or the peers' marks, condemn it again at once.
`waybill salvage` mends a copy instead. It takes the disk's id from the replicas in the store, since the identity may be what was damaged. It copies the log from the store's checkpoint to the first damage after that.
And it begins a new history under the same id, as a suspect disk, so that [the rule for old disks](old-disks.md#the-rule) covers whatever is missing.

It does not read on past damage. The lost batch may have replaced entries, and later ones would then be joined to the wrong ones. Nor can it mend a store that does not open.

## Why the tests missed the class

- **They stayed inside the promise.** Drills and seeds harm a minority, because only then must the cluster serve. But "never a wrong answer" and "never delete a last copy" have no such limit.
  `TestLastCopiesAreKept` and `TestReportsFollowAClusterDownhill` go beyond it, and ask only for honesty.
- **The simulator had its own directory:** a struct, swapped for a new one on failure. Setting aside could not go wrong there. Every start now runs package `directory` on the crashable file system,
  with disk errors at each step. Seven planted bugs, such as an identity that is not synced or a folder dropped early, are caught by a script or within the first 50 seeds.
- **Every test began with an empty directory and one process a name.** Nobody else's files, and no twin.
- **Reports were only waited for.** Tests polled until `/readyz` said yes. None asked that it say no.

      go test ./internal/storage/directory ./internal/control/catalog ./internal/control/admin
      go test ./test -run 'LastCopies|SetAside|Strangers|ColdCopy|Founds'
      go test ./internal/verify/sim -v -planted -run 'Planted/(copy-not|identity-not|damaged-data|set-aside|once-ready)'
