# The lineage

A forced recovery founds a shard anew without the machines that it gives up. Those may come back, and so may disks on which a recovery was only rehearsed.
Each node then has to know which of two histories is real.

## The problem

Up to 1.1.0 nodes guessed. They ranked recoveries by generation, then by the catalog that had issued it, then by the time of day, and took a working catalog with two nodes on it for proof.
Each guess was the fix of one lost write, and an independent test then found the history in which it was wrong:

| Guess | Wrong when |
|---|---|
| The higher generation is the later recovery | [both were made in one minute](bugs/two-recoveries-in-one-minute.md), or [one was tried several times](bugs/repeated-recovery-overrules-a-later-one.md) |
| Then the later time is | the clocks were fast at the first |
| Our own catalog's word is proof | a copy at the same addresses has the same catalog |
| Two nodes on a working catalog are proof | [two disks of a rehearsal come back](bugs/two-rehearsed-disks-overrule-most-nodes.md) |
| A shard's old majority will hear of it in time | [it is cut off](bugs/old-machines-serve-while-they-confirm.md), or [was stopped and comes back alone](bugs/old-disks-serve-after-recovery.md) |
| A fence by time covers every lost id | [any clock of either history was wrong](bugs/recovery-on-mended-clocks.md) |

The family kept growing, so a rule was missing. Nothing recorded who had taken part in a recovery.

## Maps

The **lineage** is the cluster's id, followed by a random id for each recovery. A recovery already needed every node's answer. It now lists the **runs** that answered, and a run is one life of a process, with a random id.
A copy of a disk makes its own runs, so a rehearsal never lists one of the original's. Four rows then decide (`cluster/meeting.go`): the same lineage, an ancestor that is ignored, an heir that lists this disk and is taken, and anything else, for which the node halts.

| Choice | Other way, and why not |
|---|---|
| Only the last recovery's runs are kept | With all of them, a node that had answered a real recovery and missed its map would follow a rehearsal that was made after it. The list is also a word for each node, in a value that every edit writes. |
| Even the node's own etcd proves nothing | That was `confirm`. A copy at the same addresses keeps the catalog's id. |
| A restore extends the lineage too | An empty cluster can be copied as well, and the ranking of generations would have had to stay for it. |
| Every packet names its lineage, in 17 bytes once there is a recovery | The handshake alone was the plan. But links outlive maps, and the simulator has no handshakes, so it could not have tested the rule. Handshakes still refuse another lineage, which covers snapshots and prompts the node to fetch the map. |
| Listed runs are heard while the map spreads | Otherwise every shard would lose its peers for that moment, also those that the recovery leaves alone. |
| `catalog decide real` sets all the node's data aside, and keeps it | It used to take the map and keep the data. The old disk's marks then accused the survivor, which took three more rules (`Identity.Since`, `ForgetAbsent`, `wire.Supplanted`). All three are gone. |
| A map from before format 5 gets one step, a digest of its generations | Every node works out the same with no edit. A disk from between two old recoveries then halts, where it might have been ignored. |

**The price.** One old disk that turns up after a real recovery halts itself until an operator decides, where it often rejoined alone. A rehearsed disk still halts the nodes that hear of it.
To them it looks just like the survivor of a real recovery for which others took their names.

A wrong guess: we first halted for the map of any node. The model of the catalog showed that a disk from a copy at *other* addresses, which serves nobody, then stopped the real nodes. Such a node now shows its map to no other lineage.

## Old machines

Halting needs a meeting. Machines that are given up may meet nobody, so two rules of time stop them.

1. A node serves only while it has lately heard from half of the nodes, and nodes of two lineages hear nothing from each other. "Lately" is at most the **cluster lease**.
   So a recovered shard opens 1.1 leases after all nodes have its lineage. The tenth covers clocks that are being steered. Its fence also allows for how far an old machine's time can run on.
2. Old machines that are half could hear each other. So a process that was down for over a lease, by its machine's boot clock, first needs a peer that takes part now. Without one it starts as after a reboot, and waits for all the voters of its shards.
   A recovery takes longer than a lease, so machines that were stopped for it wait for the survivor, whose word never comes.
   Our first try gave up on that peer at once. A node that had only restarted in the same second had not taken part yet, and the two then waited for a third. It now gets 2 s.
   A pause counts as a stop. What a peer said before it is no evidence, so the peer must acknowledge something that was sent after it.

The first rule needed no new field: a fence already keeps a shard closed, so it is raised. Nor is the lease checked as each answer leaves, as was planned.
A round reads its clock after it has taken its calls, so a call that an old machine serves began before the new shard opened. An answer that is held up after that is like one that is slow on the network.

**The price.** A recovery takes at least 11 s. And a stop of all processes for over a lease counts as a loss of power: the shards then need all their voters.

**What is left** can't be told apart: old machines that are half, one of which has run on, and that hear nobody else. The rest may be down, or may have recovered the shard.

## Ids

Answers name the lineage by its first and last ids, and a client may make that a part of a request id. Every copy then says which history may have decided it (`once/origin.go`):

| An unrecorded id whose lineage | gets |
|---|---|
| is that of a cluster which this one has replaced | `NEVER_ARRIVED`, as below a restore's fence |
| is [any other cluster's](bugs/stranger-refuses-for-good.md) | `UNKNOWN`, and past the window `LOST` |
| is from before this shard's recovery | `LOST` |
| has a recovery that the owner's map lacks | `UNKNOWN`, as the owner may be the one that was given up. Past the window a look-up says `LOST`, or the clients of a history that an operator gave up would wait for days |
| has all of the shard's recoveries | never `LOST`, as no lost replica can have decided it. Below the fence it gets `NEVER_ARRIVED`, and can be issued again |

No clock comes into it, and nothing is logged. It costs a write one comparison of 16 bytes. The fence by time stays, for ids without a lineage.

## Writes in doubt

The end of a survivor's log may never have committed. Its refusals were already given up as `LOST`, but its results were kept, and [could differ from those that were acknowledged](bugs/recovery-changes-a-result.md).
Now every completion record there becomes `LOST`, and the effects stay. The price showed at once: three tests in which a recovery lost nothing had demanded the last acknowledged write's result.

## Evidence

The seeds from `RehearsalSeeds` rehearse a recovery on a copy of one disk, and bring any of the copy's disks back under load. `sim/lineage_test.go` has the stories, and a planted bug for each rule.
The catalog's own model plays the maps, in `choice_test.go`.
