# Upgrades

A cluster that takes money can't stop for an upgrade, and its operator must be able to go back. Nodes could agree on a version link by link, switch by themselves once all are new,
or wait for the operator. We chose the last, as CockroachDB does: the catalog holds one *format* for the whole cluster, and it rises only on `waybill upgrade finalize`.
No figure decided it. What did is that a log entry outlives the link that carried it, so any node, even one that joins later, may have to read it.

| Option | Why not |
|---|---|
| Each link agrees on a version | That covers packets, and not the entries and snapshots inside them. |
| Switch once every node is new | The way back would close just when the last node is upgraded, before anyone has seen the new program under load. |
| **The operator finalizes** | Chosen. It is the only one that was built. |

## Two steps

The first plan was one: ask every node what it reads, and edit the map. But a node can be given the old program between its answer and the edit. It would start from its own
older map, join its peers, and be sent entries that it can't read. The catalog is never on a write's path, so nothing would stop that.

So the map has two numbers. `Required` rises first, and each node then leaves a file in its directory that the old program refuses to start beside. `InUse` rises only once every node has reported that.
A node that went back in the gap exits when it sees the map, and finalizing waits for it, with nothing new written yet.

**What is left:** the old program, started on an *empty* disk or an old copy, has no such file. It exits when it gets the present map, but could run for a moment on an older one.
From format 4 on it does so alone: every packet names the format in use, and [it reads none](bugs/older-owner-drops-a-field.md).

## Where a feature is refused

At the node that the client chose, and not at the owner. An older owner would decode a forwarded write without the field that it does not know, and apply the rest.

Between the two steps the refusal is `UNKNOWN`, not `INVALID`, as another node may already have taken a copy of that write.
No request needs that at present, so the check is deleted. It was `engine/core/format.go` in 1.1.0.

## The one upgrade that stops all nodes

The new design of time needs every node to relay rows, which old nodes don't, while they need doubts and roll calls that only the old package can make. To roll, we would have kept both
designs alive, and a simulator that plays every mix. The two formats that did roll had left some twenty branches on the format in use, and a second, terse kind of answer to a replica in doubt, with rules of its own.
Nor had rolling been safe: [a stop of a 1.0.0 node can lose a write](bugs/rolling-upgrade-loses-writes.md). So format 5 stops all nodes once, and takes every change that was waiting.

Code below the node knows no older format, but for the readers of stored bytes. Three things keep old programs away:

| Way in | What closes it |
|---|---|
| The peer port | Every request and answer names the protocol (`peer/protocol.go`). The first plan changed only the links' handshake. But maps, reports and revocations are plain HTTP on that port, and a new node could have joined an old cluster. |
| etcd, whose protocol has not changed | A map that this program writes has a first byte that the old ones reject. They do exit on a map of a later format, but may edit it first, for a new zone or address, and would drop the fields that they don't know. |
| A disk | The file `waybill-format-5`, which is written before the node says anything but where it stands. |

**The wait** (`catalog/upgrade.go`) is not what keeps answers right: Raft's majorities hold whichever program each replica runs. It keeps the way back open while any node may be old, and the old from serving on their own time.
It comes before all else that a node does, with both ports served by stand-ins. Waiting inside the running node would have left `catalog rebuild` and revocations free to change the disk.
A node follows any peer that is past the wait, so a late one needs only one answer. Otherwise the node with the latest map decides, as an older map may lack a node.

We tried [deleting the wait](runs/no-upgrade-wait.patch) for 1.4.0, as it matters only to operators of older programs. That saves 186 lines. We then made the likely mistake, and restarted one of three nodes of
format 7 with the new program, as the steps from 1.3.0 say. With the wait, the node said why it waited, and the old program made the cluster healthy again. Without the wait, the old program refused that node's disk for good.
Those steps take no backup, so the wait stays.

**Finalizing** is one edit here, and nodes don't wait for it. The two steps guard against a node that goes back in between, which the closed port already does. To wait would have put the catalog on the way to serving.

**A dead node.** We chose a flag, `--upgrade-without`, on any one node:

| Option | Why not |
|---|---|
| Go on with a majority, after some time | A node that was only late would lose the operator the way back, unasked. |
| A verb | The waiting node would need tokens and revocations, and so the time. |
| Remove it first, with the old program | That works, but a node may die in the upgrade itself, and three nodes have no spare. |

The flag is refused if the absent nodes are half of a shard or of the catalog. Two old nodes that came back would serve that shard, and no peer could tell them of its recovery.

**Revisions.** Format 5 changes many times before its release. A number for each change would need a reader for each. So drafts refuse each other instead.
They are a list and not a number, as two branches that both raise a number to the same value merge without a conflict.
That was a mistake, and [revisions are gone](bugs/next-build-refuses-todays-data.md).

**Samples.** CI opens disks and backups that the old programs made, about 250 kB a format. Building those programs takes longer, and needs the history.
Making them showed that "format 2" had not always meant one thing. The directory got that number at `895f0e29`, and the store and the log changed within the hour, before the cluster had a format.
No release reads such a disk. It used to fail and restart for ever, and is now refused untouched. The sample is of a later commit.
