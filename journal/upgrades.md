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

At the node that the client chose, and not at the owner (`core/format.go`). An older owner would decode a forwarded write without the field that it does not know, and apply the rest.

Between the two steps the refusal is `UNKNOWN`, not `INVALID`, as another node may already have taken a copy of that write.
