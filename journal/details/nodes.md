# Details of nodes and disks

These are the finer rules and timings of readiness, reboots, damaged and full disks, the balancer, the long log and clocks, as they stood in version 1.3.0. [The manual](../../README.md#read-on) has what a user needs, and is the one that is kept up to date.

## Founding and readiness

Any flag can come from the environment instead, as `WAYBILL_ADDR` or
`WAYBILL_LOG_LEVEL`. A few must be typed: `bench --addr`, `changes --accept-loss`, `config set --keep-less`,
`retire --undo`, and `--accept-loss`, `--down` and `--anyway` of `node do-without`. `waybill completion --help` sets up a shell.

A node uses only the names `waybill-*`, `data`, `revocations` and `set-aside-*` in its directory. It exits,
and changes nothing, if it finds somebody else's file under one of them, data of another format, or the data of a node with another name.

**A replica counts only if it is on its member's disk, can vote now, and lacks nothing that was committed over 2 s ago.** `status`, `settled`, the console and `waybill_shards_short_of_a_replica` all go by that.
`shard list` names the voters that don't count as `missing`. A shard is `settled` once it is where it should be, none is missing, and their nodes have [searched their stores](#founding-and-readiness).
No shard is while the catalog is short of a seat, or a node with one is silent or has yet to fill it, since the next lost disk could then cost the catalog its majority.
An empty seat can't be filled while the catalog is down, so that must return or be [rebuilt](../../docs/repair/catalog.md) first.

A node's `/readyz` gives 200 once its replicas have caught up and vote. It fails again, and says why, if the node is cut off or [sends clients away](../../docs/operators/monitoring.md#a-slow-node), its disk
stalls, answers no reads or is so far behind that the node takes no writes, one of its replicas has been behind, or without an owner, for 2 to 3 s, or one of its shards is fenced.
On a new disk it waits for the shards that are moving away from it, and still count on the old one, and for any that have no owner.
While the catalog works it also waits for its own member's vote, and the node that has [rebuilt](../../docs/repair/catalog.md) or [moved](../../docs/operators/nodes.md#change-addresses) the catalog waits for those of the other nodes that run. If the catalog is down, it waits up to 40 s for a member that is new, and 2 s for any other.

- If every founder comes back empty at once, only nodes that joined later can tell them of the cluster. Up to three of those
  keep trying to do so. If none has got through, `waybill init` would found a new, empty cluster, which the old nodes ignore.
- If the nodes can't carry the load, writes wait for as long as that lasts.
- `--window` is at least 3 s.
- A catalog of one or two members, in a cluster that small, survives no loss.
- A bad block in the shared log, or in the index of one of the store's tables, costs a node all its data, which it then fetches from the others.
- A node serves as soon as it has started, whatever its store's size. It then searches the store for bad blocks, round from where its last search stopped. `/readyz`, `status` and `settled` wait for one whole round:
  at 256 MiB a second, 7 minutes for 100 GiB, and longer while clients wait for the node. `waybill_store_unchecked_bytes` shows what is left. Later rounds read 8 MiB a second, with a day between them.
  `/readyz?traffic` does not wait. The chart's probe asks `/readyz?pod`, which does, but for enough nodes to keep half of the pods ready. So take a disk away only while all pods are.
  Both checks treat a node that has a stopped shard in the same way, as long as another of its shards serves.
- A shard that has lost the disks of a majority never comes back by itself. You must [recover it](../../docs/repair/majority.md), which may lose writes.
- Under load a write waits for up to two syncs, and a failover for about five. In the simulator the 10 s hold with syncs of 1.2 s on a majority while a node fails, and [are passed with 1.5 s](../bugs/slow-syncs-pass-ten-seconds.md).
  A stalled disk is left after 1 s. That takes up to 4 s if half the node's peers are away, or slow themselves.
- Round trips between nodes must be well under 0.3 s. A node serves only while it [hears from half of the nodes](../../docs/guarantees.md#what-the-cluster-survives).
- A node takes in at most about four times `--moves-per-node` shards a second, however small they are.

## Reboots

There is no such proof after a reboot, in a new pod or container, after an upgrade that stops all nodes, on another machine, or after the node has run on another disk or path.
A node that was stopped or paused for over a cluster lease (a fifteenth of the window, and at least 10 s) does the same, unless a peer that takes part is up: a recovery may have given it up meanwhile.
Each replica then takes no part until **all** its peers have said how far they got, and have heard from each other. With all nodes up, that takes a moment.

**While one node is down, a reboot of another stops the shards that they share** (with 3 replicas; with 5, the other three serve). Before a planned reboot, see that `waybill status` is healthy.

- A loss of power after which one machine fails to boot does the same. A node whose disk has stalled counts as down.
- Those shards can't be moved meanwhile, so `--replace-after` does not help.
- If both nodes have seats in the catalog, the rebooted one's member waits too.
- If a peer has lost its disk or was removed, a replica waits for every node of the cluster, as the shard may have moved to any. So `node remove` dead nodes in good time: a removal does not end during such a wait.
- Even a node that was only restarted, paused or cut off waits, if it has missed a move, the shard has no majority without it, one of the replica's two old peers is down, and the other is down too or has lost its disk. It waits for none that is drained or removed.
- A node that was away while a shard had over 32 elections needs one of that replica's old peers, on its old disk. If all are gone, do without those that `status` names. It waits for none that is removed, or drained and off.

| If its disk is gone, start it on an empty one, on any machine. | Nothing, unless a waiting node's disk has gone back too. If anything shows that, it waits on. |
| `waybill node do-without n3 --accept-loss` | Nothing if the waiting nodes' disks are sound. Otherwise the writes that only they and `n3` had, and all since a move that only they and `n3` knew of. |

Without `--accept-loss` that command only says who waits. It needs no catalog, and holds for the nodes that wait at that moment or begin to within 2 s: one that starts later needs it again. So does a wait for another node that only begins then, so look at `status` until the shards serve.

| It refuses a node that | Because | Then |
|---|---|---|
| is up, but is ignored, is cut off, takes no part or is on one side of [a fork](../../docs/repair/copies.md#a-disk-has-forked) | It may hold the only copy of a write. | If its disk is the wrong one or has stalled, stop it first. |
| gives no answer at its address | A machine that is down looks like one that is paused. Only a refused connection, or another node's answer, shows that it is not there. A name may be wrong, so it counts only on loopback, or if a running node has met the absent one, and that address refuses too. A firewall that rejects makes a node look dead. | See to that yourself, and add `--down`. |
| has shown that it remembers more of a waiting disk than that does | **Unless it is from a copy of the cluster, acknowledged writes are likely to be lost.** | Add `--anyway` only if it is, or its disk is gone. |

`--anyway` passes over both of the last two, and names a likely loss only afterwards. So give `--down` for a dead machine, above all in scripts.

Nodes also wait for each other if most of a shard's logs have lost their ends: those are garbled, or fall short of a mark. A shard's only replica then waits for its own node.
So does a cluster that you put back on purpose, on machines that stayed up. Give `do-without` the names that `status` shows.

The nodes that did without it have noted that on their disks. Before they heed it, the replicas that it still votes with ask all their peers once more, which costs those shards an election.
While those shards serve and one of them has another voter that is down, the nodes put that off, and the returned node waits.

If it shows that a disk which went on without it had gone back, the shard has two histories. That is [a fork](../../docs/repair/copies.md#a-disk-has-forked).

## Damaged disks

An old disk keeps its data while it catches up, unless an owner still counts on entries that it lacks. Data that a node can't trust is moved to `set-aside-N-of-CLUSTER` in its directory. It is deleted once every shard of that same cluster
is settled. If the disk is filling before then, it is enough that every shard serves, with a majority of replicas that count, and no store of theirs is still being searched. If the new data does not fit even so, the node waits for you to make room.
Nothing else is ever deleted: if all nodes have set their data aside, they wait, and answer `UNKNOWN`. You can then [bring it back](../../docs/repair/majority.md#salvage-data-that-was-set-aside).

A bad block in the store's tables seldom costs a node all its data. The node starts again, keeps all that it can read, and has only the few shards
of that block copied to it. It is not ready until then. The old table stays as `data/store/damaged-N.table` until those shards have been replaced, or have moved away.
Damage to a table's index, to the lists of long histories or to the log costs the whole node.
A sector that gives `EIO` for 10 s, while the disk returns others, is a bad block too. In the log, even at its end, or in the folders or inodes of the log or the store, it costs the whole node.
So it does in the listing of `data`, which stays as `set-aside-N`. An unreadable folder of the long log or of etcd stays as `NAME-unreadable-N`, and costs only its content.
So does `data/catalog`, once a node of `--founders` or `--join` shows that it has the map. Until then the node waits.
A disk that fails all reads costs no data: the node tries again each second until they work. So it does for a bad sector in the inode of `data`, or above: replace that disk.
While it can't open its directory it counts as down, and `waybill status`, `/readyz` and `/livez` give the error.
With `--replicas 1`, a garbled end of the log sets the data aside, as no peer can make up for it. Any other shard's only replica then waits for `waybill node do-without --accept-loss`, with its own node's name.

| What was damaged | What comes back |
|---|---|
| The identity | All that it held. |
| The disk was an old copy, or its log had lost its end | All that it held. This takes `--accept-loss`. |
| The log, where the store already has its entries | All that it held. |
| The log's last 20 s or so | The store, and the log up to the damage. This takes `--accept-loss`. |
| A table's index, or the store's own records | Nothing: the verb fails, and changes nothing. |

The node comes back as [a suspect disk](../../docs/repair/node.md#shards-wait-for-an-absent-node), so one needless salvage loses nothing. But if most of a shard's nodes come back from old copies or with their logs cut,
and you accept the loss here or with `do-without`, the shard goes on without the writes that all of them lack, and their ids count as new. The folders are deleted once every shard is whole again: copy them elsewhere to keep them.

## Refilling, and full disks

Snapshots go first to the shards that have the fewest replicas left. They take up to half of a sender's cores, or a tenth while it is overloaded, when
also fewer go at once. A snapshot that a shard needs for its majority is never slowed. All others keep to the setting `copy-rate`, which bounds what each node sends and what it receives, except in a restore.

A snapshot goes on where it was after a broken connection, a pause or a cut, but not after a restart of either node. It waits for 2 s, and another for each 128 KiB that it has carried, up to 5 minutes.
Each further try waits at least twice as long for that receiver.
The log is kept for as long as a snapshot needs, up to four times the snapshot's size.
When shards move away their space comes back in the background, but for up to about a tenth of the store.

A snapshot leaves a twentieth of its receiver's disk free, but at least 16 MiB and at most 2 GiB. One of a shard that lives there already, or that has too few voters, leaves 2 MiB.
A move that does not fit is called off, or goes to another node. If it can do neither, it is tried again until you make room or add a node, and `waybill status` names the disk.
A merge in the store that is about to fill the disk is put off, with a warning in the log. Reads slow down meanwhile, and erased records stay on the disk.

A node whose own shards fill its disk stops at the last thousandth, but at least 2 MiB and at most 64 MiB. It takes no reads or writes, gives its shards to other owners, and says why in `waybill status` and `/readyz`.
It is not replaced for that, as its shards might fill the other disks. Make room, or drain it, and it goes on by itself. Don't count on deletes or expiry, which need room too.

The file `waybill-ballast` holds another 16 MiB, or a 64th of a smaller disk. If another program takes the last byte, the node draws on that to vote, to restart and to be drained.
Once it is spent, the node counts as down, says why, and waits for room. So make room soon, and know its limits:

- A program that keeps writing wears it down: 16 MiB last an idle node about 40 minutes.
- On ext4 it is of no use once root has taken the reserved blocks, unless the node runs as root. The Debian package's does not. `tune2fs -m 0` reserves none.
- A file system that compresses and has no `fallocate` gives it no room.

## The balancer

- A shard's replicas go to different zones before anything else is considered.
  With three zones each holds a third of everything, so keep them the same size.
  That holds at each step of a move too, except that a replica which is down is replaced first, by whichever node is at hand.
- Replica counts end within 5% of a node's share.
- Ownership is spread by count, and by measured load once a node is about a
  quarter off the mean. Only ownership follows load. Replicas don't.
- A node sends and receives at most `--moves-per-node` shards at a time (16).
- Nothing is evened out while a node that holds replicas is down.

A drained node gives up its seat in the catalog once another has taken it, and takes one again while no other can. A

It then lets its clients go one by one, over at most 2 s, so that they don't all shake hands with another node at once.

A replaced node that comes back after all is given a share again.

The balancer doesn't replace by itself when too few nodes would be left for a
whole shard, or when more than a quarter of the nodes (and more than a shard can
lose) are silent, as when a zone is cut off. If you know that they are gone,
remove them. When a node returns, the wait starts afresh for those that went silent at about the same time, so a zone may come back one node at a time.

Of the room that a node's store could use, beside a shared log of the usual size, the balancer fills 70% for the sake of an even layout, and 85% to replace a silent node. Beyond 85% it passes replicas on to nodes under 70%.
If no disk has room, shards stay short of a replica until you add a node, or remove the silent one, which lifts that limit. It takes all shards to be of the usual size.

Within the limits on silent nodes, the balancer also replaces a node that answers, but leaves shards short and has said for all of `--replace-after` that its own disk has stalled.
A node that is only behind, or cut off from some peers, keeps its replicas however long that lasts.
So does one whose disk has no room for more.
A replaced node gets a share again once its disk works. If it is then replaced again, it stays empty for 4 times `--replace-after`, and next for 16, 64 and 256 times, unless the shards need it. A restart of the balancer's node ends that wait.

`--replace-after` and `--moves-per-node` are those of whichever node is the
balancer, so give all nodes the same. A new balancer starts the wait afresh.

## The long log

The log drops its oldest part early, rather than fill a disk. It takes at most a fifth of the disk, or what `serve --retained-log` says.
It also leaves a tenth of the disk free, up to 4 GiB, even if something else has filled it. Give all nodes the same limit, as a copy of a shard brings only as much log as its owner has.

Its shards' owners send it their logs at six times the present rate of writes, and faster while neither end nor the link keeps anything waiting.
So it needs at most about a fifth of the time that it was away, if the load is the same. An owner sends at twice the rate while it or the node is short of processors.
No owner goes over `copy-rate`, unless a shard has no majority without the node. Keep that rate well above what a node logs, or nothing catches up.

A shard is still copied if its owner's replica was itself made after the node left.

The log survives crashes and losses of power, and goes with its shard in a move or a repair. A [restore](../../docs/repair/restore.md) or a [forced recovery](../../docs/repair/majority.md) starts a shard's log afresh.

Damage in the log costs no write, and stops no node. A bad block costs that replica up to 64 KiB of one shard's log, and a lost file about 10 s of all of them.
Readers are told, and turn to another replica. The node fills the gap from there too, about a second later. So does one that was sent a copy with a gap.
Nothing searches the log for damage: it is found when it is read. A file that is found lost is then filled for all shards.
A gap at a replica's oldest end looks like age, and is not filled. A copy of that replica lacks it too.

An entry goes `keep-log` after the node applied it, also on an idle node, give or take a minute. Only the time in which the node runs and hears half of the cluster counts, so a wrong clock deletes nothing.
A node that was away for a day thus keeps its entries a day longer. Each move of a shard may add a sixteenth of `keep-log`.

## Clocks

A write may wait for as long as two nodes' times differ. Whatever sound clocks show, that is about a round trip between nodes at most.

A node tells the time, and serves, only while it hears from half of all nodes, itself included. Their word may come by way of other nodes.

- Fewer than half stop within a second, or four in an overload. With over nine nodes, it takes four times that. They answer `NOT_SERVING`, **even for a shard whose majority they hold**.
- Two of three equal regions serve for any length of time, and so does one of two.
- Nodes that hold nothing don't count, once they have been silent for `--replace-after`, or are drained and silent.
- Nodes that have just joined, and vote in no shard yet, are not needed while all the others are in touch.
- Otherwise a node counts even if it is empty. So if over half are lost for good, start new ones. The catalog's verbs work without the time.

Nodes that start while others are down, and whose clocks disagree, wait 2 s for more. They then take the earlier time.
A node that hears over half of the nodes only seconds late, as behind a thin link, tells clients no time, [except as an owner](../../docs/known-issues.md#late-or-slow). A wall clock past the year 2100 counts as a slow one.

| Most machines are paused, and their monotonic clocks don't count that | To the nodes, the wall clocks were stepped. Ids and records last longer by the pause. | As for slow clocks. |

Exactly half of the nodes count as most while the others are away.

A **jump** of cluster time does not age the ids of a shard whose owner sees it. An outage does age them. A new owner can't tell the two apart, so a jump during
a change of owner expires ids early, with `original`. So does one with which the owner's monotonic clock leaps. While the nodes that run disagree on the time, `shard recover` refuses.

## Addresses and names

| The same, but the founder that was moving the catalog stopped, and the others still wait now that it is back | Run `waybill catalog rebuild` [on that founder](../../docs/repair/catalog.md). |

A node does not have its new address recorded while a node that its flags name runs on [another catalog](#rival-maps). If the catalog has ever been rebuilt or moved,
the flags must also name one of the map's other nodes, or an address at which one answers. Otherwise its disk may be from a copy, and it waits: give it `--join`.

A name is looked up at each dial. If that fails or takes over 50 ms, the dial goes where the name last led. So a running node, tool or Go client outlasts its name server.
One that starts meanwhile waits for it. A name that briefly led to another node is followed within about 5 s of being mended.
A running node that does not find a peer under its name tries where it last reached it. While two nodes have a link, `status`, the catalog and moves go where that does. So a running cluster outlasts wrong names, but a node that starts needs the right ones. So does `status` between two that share no shard, in a cluster of over nine.

If you give a node's DNS name to a new machine, and the old one returns, that stops serving within seconds. It then waits, also after a restart, until its peers find it under the name again, or you delete `data/catalog/replaced`.

## Rival maps

If the nodes' map has edits that the catalog lacks, and no member can have forgotten anything, the edits are a copy's, and the catalog undoes them. If a member may have, and most seated nodes have the edits, the catalog is closed until an operator decides.

A founder that stops while it moves the catalog to [new addresses](../../docs/operators/nodes.md#change-addresses) repeats that by itself.

A rebuild makes a second catalog, and so does a copy of the cluster that is started at other addresses. [Only an operator moves a node](../operator-moves-catalogs.md) from one to another.
A node takes no map on a peer's word if that peer's disk is an old one or has run in a copy. Otherwise the first row that fits decides:

| The other map | |
|---|---|
| has another [lineage](#lineages) | That decides, whoever passes it on. |
| is from before a rebuild, a retirement or an upgrade that the node's own has | Refused. |
| has a retirement that the node's own lacks, and a node of the node's own map runs on it, at the known address | **Taken.** |
| lacks edits of the node's own, does not have the node in its place, or has a catalog that is down | Refused. |
| runs on a node that the flags name, and that node or this one has a new address | **Taken**, if the node's own catalog is down or a rebuild has told it to follow. |
| any other | **Taken** only if a rebuild has told the node to follow, and a node of its own map runs on the other at the known address. |

A node on an empty disk takes the map of a catalog that was ever rebuilt or moved only from a node that its flags name, as a copy may be calling it. If those are all gone, give it `--join`.

## Lineages

A cluster's **lineage** is its id, followed by a random id for each recovery or restore. Each of those needs every node's answer, and lists the processes that answered.
Every start of a node draws a new id for its process, so a copy's are never the original's. Nodes of two lineages exchange no data.

| The lineage of another node's map | The node |
|---|---|
| is its own | goes by [the rules for catalogs](#rival-maps). |
| lacks a recovery of its own, and has no other | ignores that node. |
| has a recovery that you have called a rehearsal | ignores that node. |
| extends its own, and the last recovery lists a process that ran on its disk | **takes the map**, unless that undoes a retirement or an upgrade. |
| any other | **halts**. |

A node without a map takes the one that its flags lead to. A node that waits to have a new address recorded shows its map to no other lineage.

If each side has a recovery that the other lacks, both halt. The word keeps one side, and holds for the other's nodes too if it reaches them. Writes that only the other side has are then in its set-aside folders alone.

## Upgrades that stop all nodes

A node on an older disk serves nobody and changes nothing until every node that is not gone has answered with the new program, or until one of them is past that point.
Meanwhile its log and `/readyz` name the nodes that are old or silent, and the old program can still be started in its place.
Then it marks its directory, so that no older program starts there, and serves. The cluster finalizes this upgrade by itself, though `status` may suggest that for a moment.
The stop [puts records' deadlines off](../../docs/clients/retention.md#how-late-a-record-can-expire) by its length. From 1.0.0 it may count from the cluster's last write.

If that node returns with the old program, it can neither serve nor change the map, though its catalog member may still vote. Start the new program there, on the same disk or an empty one, or `waybill node remove` it.

## Finer points of 1.4.0

These hold for version 1.4.0. Each heading names the part of the manual that it adds to.

### Installing: what has been tested

| | Tested | Never tested |
|---|---|---|
| The package | It installs, and a node that is started with the unit's user and command takes a write. | Under a running systemd |
| The image | Six nodes run from its files alone, read-only and as its user. | In a container runtime |
| The chart | It passes Helm's linter, and six nodes with its flags and probes found a cluster. | On Kubernetes |

### Settings, regions and clocks: keeping less

After `keep-outcomes` is shortened, existing outcomes stay until their old time is up or the new time has passed from
then, whichever comes first. You can undo a slip until that moment.

### Add, remove and restart nodes: add nodes

While a node is down, the balancer evens out the others and leaves that node's shards where they are.

When at least nine nodes join together, whole shards move to the new nodes, and each node still shares its shards with
about six others.

### Add, remove and restart nodes: trust the disks

Even with `trust-disks`, a node whose disk is empty, is visibly a copy, or has a damaged log checks with its peers
first.

### Add, remove and restart nodes: reboot every machine

With 5 TB each, on disks that read 1 GB a second, 36 machines take two days to search their stores one at a time, and
under 5 hours one zone at a time. To put fewer shards at risk at once, give `may-stop` half of a zone's nodes in place
of `--zone`, which takes twice as long.

### Add, remove and restart nodes: change addresses

A node refuses to start if a node of its name is still running at the old address.

Addresses may be DNS names. A running cluster remembers where each name last led, so it outlasts a name server that is
down or wrong. A node that is starting needs the right answers.

### Upgrade: what finalizing turns on

Until an upgrade is finalized, nodes and Go clients with `Direct` get no news of a shard's new owner. Each learns of the
new owner when it next calls that shard.

### A lost node or disk: a disk is full

A node keeps a reserve of 16 MiB in the file `waybill-ballast`, so that it can still vote and be drained after another
program has filled its disk. That reserve does not last long, so act soon.

### Architecture: disks that go back in time

A replica keeps the random ids of its shard's last 32 terms at hand (`shard/past.go`), and the older ones in the store
(`shard/archive.go`).

The lost disk normally stays a voter until its successor has caught up, and a replica that reboots meanwhile waits for
every node. So if the map lists a dead node that holds nothing, the owner removes the lost voter first
(`membership/plan.go`).
