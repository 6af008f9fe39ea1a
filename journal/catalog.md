# The catalog

Every node needs the same list of nodes and of where replicas go. We keep that *catalog* in etcd, and the work was in making sure that a fault in etcd never stops a write. etcd ends its process on many errors,
so we could run it inside the node and trap those, let the node crash with it, or run it as a child process. We chose the child, which costs 9 MB and 0.9% of a core on three nodes.

Founding has since become an operator's act: see [Last copies](last-copies.md).

## The problem

Every node needs the same list of nodes and placements. Changes to it need an
order, and etcd gives that. But the catalog must never be the reason that a node
doesn't start or a write doesn't finish, and nobody is there to repair it. Most
of the work was in keeping etcd from mattering.

The alternatives below were weighed by reasoning unless they come with numbers.

## etcd runs in a child process

The plan was etcd inside the node. Its start-up code ended that: it meets a bad
snapshot with `Panic` and a directory that it can't make with `Fatal`, and a
failed commit of its database is fatal too, on a goroutine of its own.

| Option | Why not |
|---|---|
| Hook the logger's `Fatal` and `Panic`, and park the goroutine | The half-dead server keeps its ports and file locks. A plain panic or a fault in the mapped database passes no logger. |
| Let the node crash, and restart it | A catalog fault becomes a failover of every shard on the node. |
| **The same binary again, as a child** | Chosen. |

The child holds a pipe from its node and exits when that closes, so `kill -9` of
the node leaves nothing behind. It costs 9 MB of private memory and 8 MB of disk
(`RssAnon` in `/proc/PID/status`; `du`), on three nodes. The price is that a node
is no longer exactly one process: whoever measures its CPU by pid misses the
child, and pausing the node doesn't pause its member.

Filling a node's disk (a small tmpfs) showed the point. The member died with
"failed to commit tx", again and again, while its node went on answering. When
there was room it rejoined by itself. The same trial found a bug elsewhere:
Pebble's fatal errors lost their cause, so a node that restarted on a full disk
gave up instead of waiting.

An idle member takes 0.9% of a core (ticks in `/proc/PID/stat` over 20 s). It was
1.3%. We guessed at Raft's heartbeats, but slowing them from 200 to 300 ms and
our own checks from 2 to 5 s only gave 1.2%, so the heartbeats went back. Giving
the child one thread for Go code instead of two did the rest.

## Founding doesn't use etcd

Founding through etcd has a circle in it. Its members should be in different
zones, which nobody knows until the founders have spoken. And a wiped founder,
rerunning its command line, would start its old member with no memory.

So the first founder calls the roll over plain HTTP. Only if every founder says
twice that it never had a map does it make one. Three details close the races:

- To answer "no map" drops any map that is on its way. Otherwise a first founder
  could hand out one map, lose its disk, and make another.
- Each founder offers a ticket, kept inside its etcd directory. Only directories
  with a listed ticket become first members, so an emptied one can't.
- Nodes that joined later are in nobody's `--founders`. Three of them keep a
  request open to the first founder, and it waits 0.3 s between its two roll
  calls to hear from them. That wait is most of the founding time, and it is a
  courtesy, not a proof.

## One value, spread down a tree

The whole state is one gzipped value: an edit is one compare-and-swap, a reader
never sees half of one, and gzip's checksum covers it in etcd's database, which
has none. A key for each shard would make edits smaller, but the value is small
enough. Only seated nodes read etcd. Each other node waits on a parent, eight to
a parent, and turns to any node if that fails.

With 2,000 shards, all nodes in one process on four cores of a shared machine
(`GOMAXPROCS=4 go test ./internal/control/catalog -run - -bench . -benchtime 3x`):

| Nodes | Founding | The value | One edit, until all have synced it |
|--:|--:|--:|--:|
| 3 | 0.4 s | 0.8 kB | 14 ms |
| 120 | 1.3 s | 7.8 kB | 0.2 s |
| 1,000 | 10 s | 47 kB | 2.6 s |

The last row is a thousand nodes' decoding and syncing on one machine. It comes to
about 10 ms of one core for each. It has not been run on separate machines.

## One repair for every fault

A member that is empty, rolled back, cut short or corrupt, or that keeps crashing,
gets the same treatment. Its node asks the others to remove it, then deletes its
files, then joins as a learner. Removal needs a majority of the others, so files
are never deleted while they may be the last good copy.

Noticing is the harder part. Before etcd opens a socket, the child checks the
log's checksums, walks the database, and compares the log's end with a mark kept
outside etcd's directory. A flipped bit inside the stored value is found on the
first read. `TestDamagedMemberRejoinsUnderANewID` has eight such cases. A roll-back
of the node's whole directory takes the mark with it, which is why a member also
waits for the node's peers to vouch for the disk.

A node isn't ready while its member is being replaced (unless the catalog has been down for 15 s).
Otherwise an operator who waits for `/readyz` could wipe the next member too soon.

Two things in etcd were in the way. Its strict check on membership changes would
refuse a repair while a member is down, so it is off, and the balancer takes a
seat from a live node only when a majority remains. And a removal can't be put in
a transaction, so it can't be fenced. The balancer therefore only edits the list
of seats, under its fence, and the members remove whoever has none.

## Rival maps

This section is history. Nodes no longer count who runs on a catalog: [an operator moves them](operator-moves-catalogs.md).

In 1.0.0 a node took any map of its cluster with a higher revision. A rebuild leaps the revision, so one node with an old map, or on a copy that had been tried out, replaced the map everywhere, and nodes that it did not list stopped as removed.

Revisions order the maps of one **charter**, which is one etcd cluster, and no others. We weighed three ways to choose between charters:

| Option | |
|---|---|
| Take a map that descends from ours | Not enough: with no edit since the copy was made, the copy's does. |
| Keep ours while its catalog works | Not enough: it is down at every start of all. And after a rebuild behind a cut, both work for ever. |
| **Take only a catalog that is in use, and leave a working one only for more nodes** | Chosen, with descent to decide how much proof it takes: [the table](details/nodes.md#rival-maps). |

The disks that a recovery gave up are the exception: they may be most nodes. So numbers don't count against a [recovery](bugs/old-machines-never-hear-of-recovery.md) or a [retirement](bugs/rebuild-and-retirement-undone.md).
Where they do count, both sides [must count the same nodes](bugs/two-catalogs-for-good.md), and break a tie the same way.

The hard part is to tell a real recovery from a rehearsed one. Two rounds of fixes tried it by circumstance: whether the node waited for a peer, whether it had a successor, whether both catalogs worked. Each left a case out, or let one in.
Maps and addresses can be the same in both. Disks tell more: a copy that has run has made other runs than an original that has run too, and peers keep [marks](old-disks.md) of those. So a node shows its disk's history with its map (`catalog/vet.go`), and there are three kinds of peer:

| The peer's disk | Its word |
|---|---|
| fails our mark of it | counts for nothing |
| passes, and votes in a shard of ours: a *fellow* | is enough for a retirement, and for a recovery if that map's catalog works, with a second node on it |
| any other, such as one that a rehearsal added | is the same, but for a retirement too that catalog must work |

But disks don't settle it either. A rehearsal on the copy of a stopped node [passes every mark](bugs/rehearsed-disk-overrules-sound-nodes.md), and a real survivor that came from a copy [fails them](bugs/old-machines-refute-restored-survivor.md).
Any rule that chooses is wrong in one of two histories that look the same. So there is a third verdict: a node that is shown a recovery, [from whatever address](bugs/old-machines-serve-beside-a-survivor.md) but without proof, **disputes** it (`catalog/dispute.go`).
It notes that on disk, gives its core the map as if retired, and waits for proof or for an operator. That costs availability, which can be had back. A wrong guess costs writes, or gives an id two outcomes.

The choice is a pure function of what a node has seen (`catalog/choice.go`). `choice_test.go` plays each story that an independent test has found, and 4,000 generated ones, in a model with no processes. In all of them no real disk takes a rehearsal's map,
no recovery or retirement is taken back, nothing else costs a node its place, and nodes come to rest. The model takes one choice at a time, so it has no races.

So a node may now go *back* to a lower revision. It then starts again, and the balancer overtakes any placement that a shard took from the catalog that was given up.
A charter lists those that it descends from. 1.0.0 ignores that list and drops it, so without one the leap is taken to have been made once.

A copy that runs at the same addresses, on a network of its own, keeps the charter. Its disks fail their peers' marks. For nodes that have none, a map from disk is not passed on until that disk is vouched for, or for 20 s; a map that has never known one of our nodes is refused;
and a node asks the catalog before it takes a map from a peer, if it has a seat or the map takes its place away.

What it costs: nodes take about 2 s longer to follow a rebuild or a move of all addresses, as each first finds its old catalog down. The node that rebuilt tells all the others: while they came on it by chance, that took up to 10 s.
A node whose edits a rebuild has missed waits for most of the others to follow it, if the rebuild has missed a node. A node takes no map from a peer until it has read its own log, which has the marks.

What is left: nodes of 1.0.0 take any map, until they are upgraded. A node that only the losing catalog knew keeps its map, and must be joined again by hand.
Each side asks at most 15 nodes of a list, so in a larger cluster a near tie may be seen differently.

## Mistakes on the way

- We took any entry in etcd's `Status.Errors` for a quota alarm. "No leader" is
  one too, and a test's log showed a member compacting in every election.
- A balancer that drained its own node stayed in office until its lease ran out.
  `waybill status` named a removed node as the balancer. It now resigns with its seat.
