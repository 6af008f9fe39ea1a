# Only an operator moves a node to another catalog

A rebuild makes a second catalog, and so does a copy of the cluster. Up to 1.3.0 a node chose between two catalogs by itself, with a table of nine rows that counted who ran on each.
Now a node moves only when an operator says so, and never to a map that lacks one of its edits. A new command gives a copy a cluster id of its own.

## The problem

[The earlier rules](catalog.md#rival-maps) came from a dozen bugs, and had two faults that no further row could mend.

- The side with fewer nodes lost its edits without a word, although the catalog had confirmed them.
- A catalog that seemed to have forgotten an edit was rebuilt with it, and [the edit could be a copy's](bugs/copys-edits-pass-for-forgotten.md).

In both cases two histories look the same to every node. [The lineage](lineage.md) had already given up guessing for recoveries.

## The rule

`waybill catalog rebuild` ends by telling each node of the map to follow. A node obeys if the new map has all the edits of its own, keeps it in its place, and has a node that it knows.
A node that was away stays where it is, and `status` names it. The same command on a node whose catalog works rebuilds nothing, and only tells the others. [The details](details/nodes.md#rival-maps) have the table.

| Choice | Other way, and why not |
|---|---|
| The command counts only while it runs, and for 15 s after a rebuild. | A returning node could follow any working catalog that descends from its own. But a copy's does too, if no edit was made since the copy. |
| `--accept-loss` is an edit of the catalog that is kept. It lists the other catalog among its ancestors, and leaps over its numbers. | The nodes could be told to ignore the loss. That is a new message, and their revisions would go back. As an edit it needs no new format, and nodes keep one rule. |
| `--accept-loss` is refused while a node runs that only the other map has. | At first it was not, and [the shards on such nodes were cut off](bugs/accepted-loss-cuts-off-nodes.md). |
| New addresses in a node's flags count as the operator's word. | To need a command as well would break the documented move of a whole cluster. |
| A retirement is still taken without a command. | Old machines that missed it would serve beside the restored cluster. This is the one case left in which a node drops its own catalog's edits unasked within a lineage. |
| An edit is not confirmed if its node has meanwhile moved to a catalog without it. | Both catalogs may work while the command runs. |

A wrong guess: we first let a node obey only a teller at an address that it knew. When two founders swapped addresses, a fourth node then stayed behind. Now it is enough that any node which it knows runs on the new map.

## Forgotten edits

If most seated nodes have a later map than the catalog, and a member may have forgotten it, the catalog is closed. Its state is written back under another charter id, which no program reads as its own.
So no new edit can take the forgotten one's revision, and the old state is still there if the operator wants it.

| Where the closed catalog keeps its state | Verdict |
|---|---|
| Nowhere, as with the name of an heir that 1.3.0 writes | etcd compacts its history after a minute, and a copy's edits could then not be undone. |
| After that name, in the same value | It would be a new record in format 8. |
| **In an ordinary map with another charter id** | Chosen. A node of 1.3.0 calls that catalog down, and does not rebuild it. |

If no member can have forgotten anything, the catalog still undoes the edits by itself. That is a proof and not a guess.

## A new id for a copy

`waybill detach DIR...` rewrites the cluster id in stopped copies. Nodes already ignore the maps and packets of another cluster, so nothing else had to learn of copies.

- The charter ids change too. With the old ones, a copy that could reach the original would take its etcd for its own, and remove the real member of the same name. So the copy needs a rebuild.
- The id is random, and `--id` repeats it on other machines. An id that was derived from the old one would differ when the command was run twice.
- It refuses a directory whose files do not show that they were copied, unless it is given `--anyway`. A detached node is lost to its cluster.
- It records no predecessor, as the original runs on.

Someone will start a copy without that step, so disputes and the marks of disks all stay.

## What it cost

An operator needs one more command for a node that missed a rebuild, for a copy's disk with a rebuilt map, and for a catalog that has forgotten an edit. Until then such a node serves on its old map, as it does while the catalog is down.

We had expected to delete some 900 lines, and the package grew by about 225 instead. The counting, its tie-break and the unasked rebuild are gone. But the trail, the vetting of disks, standing back and stranded rebuilds guard one catalog against old disks and crashes, and do not choose between two.
The command that gathers nodes, and `detach`, are new.

## Beside nodes of 1.3.0

The request that tells a node to follow is the one with which 1.3.0 announces a rebuild, so each program moves the other's nodes. A node of 1.3.0 still counts and chooses by itself, until it is upgraded.

## Evidence

The model in `catalog/world_test.go` has a fourth rule, that no node loses an edit unasked. It holds in all the stories and in 4,000 generated histories. The stories in which nodes used to choose now end with the command.
On real nodes, a rebuild on either program moved the nodes of both. That was a single run of each, and is not among the tests.
