# Statements: a reboot beside a dead machine

One dead machine and one reboot used to stop the shards that the two shared, until a person ran `do-without`. With a zone dark, each reboot stopped all the shards of the rebooted node.
In format 9, on five nodes or more, those shards now serve again about 2 s after the node's start. Raft's majorities and members are unchanged.

## The problem

Take a shard whose voters are A, B and C. After a reboot, A can't show that its disk has not been put back. So it asks B and C how far they have got, and then behaves as if it had got as far.
It needs C's word too, because A and C may have committed a write while B was cut off. [Sidelining](no-sidelining.md) tried to do without that word, and lost writes in two ways.

## The design

C's word is given in advance. A node that loses a peer stops listening to that peer's Raft messages, which we call closing the link. It then leaves a **statement** with the other nodes, which says how far each shared replica has got.
It withdraws the statement before it listens again. So while a statement by either node stands, the two have decided nothing beyond it.

The nodes that hold statements are the **keepers**. The map lists them by disk: every node that is neither draining nor gone, or 127 of them spread over the zones.

| Rule | Why | Where |
|---|---|---|
| A link closes a second after contact ends or the peer turns unfit. All links are closed at a start. | A start may have forgotten a statement of its own. | `statement/link.go` |
| A statement leaves out replicas that are in doubt or amid a change of members, and waits for the log's sync. | A replica in doubt may have forgotten what it decided. | `shard/statement.go` |
| Keepers hold statements in memory only. | A keeper's disk that is put back would revive a withdrawn statement. | `statement/keeper.go` |
| A deposit quotes a ticket, which each withdrawal changes. | A late packet would revive one too. | |
| A link opens once half of the keepers, counting its ends, have dropped the statement. | | `statement/link.go` |
| A statement is used only if over half of the keepers hold one, not counting the ends. | The two sets overlap, so one holder has a statement from after the link was last open. | `statement/search.go` |
| The voters that did answer must be a majority with the asker, and in no doubt themselves. No voter may be lost, done without, or back after it was done without. | They must know all that the asker decided with anyone else. | `shard/statement.go` |
| A keeper counts only if it heeds the same runs of the answering voters as the asker does. | The absent voter would also have told of an answering voter that runs on a disk from a copy of the cluster. | `statement/search.go` |
| The keepers change in two edits of the map. In between no statement exists, and a link needs half of both lists. | Old and new keepers need not overlap. | `cluster/keepers.go` |
| A node that is in doubt, or has started on an old map, heeds no replica of a peer whose map has later keepers. | Its own map may be from before the upgrade, and it would then listen without withdrawing. | `core/statements.go` |

To forget a statement is always safe. It only brings back the wait for the absent voter.

Three things keep their old rules:

- **The catalog's member still waits for its seated peers' marks,** or [the map could split](bugs/sidelining-splits-the-map.md). The disk notes whom its replicas have spared, and `status` and `do-without` treat that as a wait. Writes go on meanwhile.
- **A spared voter is not noted as skipped.** Otherwise a disk that had gone back and caught up would be taken for a fork when that voter returns.
- **Format 8 has no keepers,** and nor has a cluster of under five nodes. No link closes there, and no packet has a new part. So a node can go back to 1.3.0 at any time before the upgrade is finalized.

## What must still wait

| Case | Why |
|---|---|
| Three or four nodes | Over half of the keepers can't be found besides the two ends. On three nodes no design can help: "C is down and A reboots" looks the same as "A and C commit while B is cut off, C stops, and A is put back". |
| C dies, and A reboots within about 2.5 s | No statement has been made yet. |
| A and B are in doubt together | Neither can vouch for the other. |
| All lose power, and one stays off | The keepers have forgotten. A statement on disk would not help, as the last moment before the loss of power is not covered. |
| Half of the keepers are down, counting A and C | A dark third needs about nine nodes. Of 36, four more may be down. |

An operator who [vouches for the disks](trusted-disks.md) is spared all of these waits.

## What it costs

- **One wait is new.** A link opens only with half of the keepers' own disks. If most keepers lose their disks before the balancer can replace them, a node that restarts can't rejoin. `status` says so, and `shard recover --accept-loss` gives the keepers up.
- **One way to lose a write is wider.** If a recovery gives up over half of the keepers and their machines keep running, they serve old data even after one of them reboots. So `shard recover` refuses unless half of the keepers' own disks answer, or the operator gives `--old-machines-off` (`backup/keepers.go`).
- `node remove` waits until a running node is no keeper, which takes about a second.
- A peer that starts or returns is live one round trip later.

## The options

The design was chosen with a model of one shard, before any of this code. The model found no wrong answer in 600,000 random histories, and found both losses of sidelining. It had no marks, learners or snapshots.

| Option | Why not |
|---|---|
| Log-only stand-ins for the absent voter | They would also restore a third copy. But in a dark zone two voters then share a zone and can be lost together, and the stand-in group repeats sidelining's second loss. The model showed both. |
| Other nodes witness every mark | That closes the gap of 2.5 s, but adds a round trip after every sync. |
| Five voters, two of them log-only | A dark zone takes two votes of most shards, so one reboot still stops them. |
| Statements on disk | The model loses a write when a keeper's disk is put back. |

## What we got wrong at first

| We first thought | What showed otherwise |
|---|---|
| A replica that has logged a change of members may make a statement, as in the model. | By argument, and then by a story: the change commits, both ends go on under the new voter, and nothing that the rebooted replica hears names that voter. |
| No statement may be used while a voter has logged a change, as in the model. | That is the state in which a reboot leaves a rebuild, so [those shards](bugs/reboot-during-rebuild-stops-shards.md) would have waited. With one absent voter it is enough that the learners answer too. |
| A disk that was put back catches up once its doubt ends. | On 36 real nodes the owner's next heartbeat named an entry that the disk had lost. The node set its data aside, and 12 shards were left with one replica. A replica in doubt now forces a new term instead. The simulator had missed it, as its stories put only the owner back. |
| The keepers need change only while every node answers. | Five nodes, of which one was dead and two were then removed, could open no link. A change now goes ahead beside silent nodes if each shard has at most one of them. |
| The absent voter's word only tells how far it has got. | One of the first 8,000 seeds with forks lost writes. A real replica that had been off since the copy took the copy's disk for sound, and followed it by a statement. The absent voter would have shown the fork. Now the keepers do: half of them ran in the copy, so over half can't heed its disk. |
| A start that is proven has the last run's map. | A node acts on a map that it has failed to save. In a story it then restarted, knew of no keepers, listened, and later lost a write. |
| Closing a link stops all of a peer's Raft messages. | A request that [waits for a comparison of terms](../internal/engine/shard/compare.go) is stepped when a word arrives, and words pass a closed link. Code that holds a Raft message back must ask `Listens` again. |

## What we measured

| Family of fresh seeds, from 4,000,000 past its first | Seeds | A statement was used in | Failed |
|---|--:|--:|--:|
| `MinorityAway` | 10,400 | 2,103 | 6 |
| `ForkSeeds + MinorityAway` | 5,000 | 1,515 | 0 |
| `MinorityAwayInUpgrade` | 1,600 | 62 | 0 |

They ran on the commit "statement: a keeper counts only if it heeds the voters that answered". None gave a wrong answer. In all six failures a disk that was put back was taken for a fork, which the first item below explains.
Each planted bug in `planted_statements_test.go` is caught by a story. Two bugs of the model are not among them, as the code has no place for either: `do-without` never reaches the keepers, and keepers write nothing.

On 36 real nodes with 576 shards, sharing four cores, we switched a zone off and rebooted the other 24 nodes in turn. One of them was put back. Of 50,297 writes none was answered wrongly, and the longest wait was 5.5 s, which includes 2 s of being off. No operator acted.
On nine nodes at 3,000 writes a second, the new code had 0.4% of the samples in a profile. We made no alternating runs.

    go test ./internal/verify/sim -run 'TestSeeds$' -v -first 15000000004000000 -seeds 2600
    go test ./internal/verify/sim -run 'PlantedBugs/^statement-' -planted -v -timeout 0

### On the code of 1.4.0

These ran at commits from 772891a8 to 8eace91f, on a crowded machine. [The fresh seeds](runs/seeds-1.4.md) are listed apart: of 20,000 with a minority away, none gave a wrong answer, but five failed.

`bench/dark-zone ./waybill` ran once, with 36 nodes and 2,000 shards on 16 cores, at 2,000 writes a second. One zone was dark. Each of the other 24 nodes lost power for 2 s, as soon as the one before it was ready, and one came back on a disk that was about a minute old.
No operator acted, and the audit of 484,254 writes was clean. **The longest wait of a write was 4.6 s,** and that of a read 6.9 s. The first four nodes, which hold the catalog's seats, were ready 9 to 10 s after they lost power, and the others 3 to 5 s after.

The scripts of the independent test that found these bugs ran once each, unchanged.

| Script | Result |
|---|---|
| A reboot beside a dead node, and beside a dead zone | Every shard served. The longest wait was 4.7 s in both. |
| [returned-node-deadlocks-a-rebuild](bugs/returned-node-deadlocks-a-rebuild.md) | The rebuild ended 21 s after the return. |
| [returning-node-stops-serving-shards](bugs/returning-node-stops-serving-shards.md) | The return stopped no shard. |
| [long-dead-node-stops-a-refill](bugs/long-dead-node-stops-a-refill.md) | Every shard served, and the longest wait was 4.7 s. |
| [dead-shards-empty-the-balancer](bugs/dead-shards-empty-the-balancer.md) | All three survivors passed both checks. |
| [dark-zone-holds-typescript](bugs/dark-zone-holds-typescript.md) | The longest wait in TypeScript was 5.2 s. |
| [missed-move-waits-for-old-peers](bugs/missed-move-waits-for-old-peers.md) | **It still fails.** It plays the case that its page shows to have no safe fix. |

The stories of sidelining's two losses passed on 3, 5 and 9 nodes, and all 17 planted bugs were caught.

**Statements take about 0.15% of the processor time.** We profiled nine nodes with keepers for 30 s, at 30,000 writes a second, at commit 8eace91f. Of 6,793 samples, 10 had a frame in the files of this design, or on a line elsewhere that names statements, keepers or closed links.
On three nodes, which have no keepers, that was 3 of 5,563. A profile does not show what the code costs others in cache misses, and this machine has no counter of instructions.

## What is left

- **A disk that is put back could pass for a fork,** if only one node remembered a run that it had lost. That has since been fixed.
  [That was known](bugs/old-disk-forks-from-a-fellow.md) for a node that shares no shard with the disk. Statements widen it to the absent voter, which used to show its mark before the disk went on.
  In seed 15000000004005607, n1 ran for 5 s with only n4 in reach, was put back, and went on without n4 by a statement. Of the other five, two used no statement, two name a node outside shard 0, and one was not read.
  The disk could count as behind if the accuser is one that it has spared, but that needs an argument about copies first. It has no story yet.
- **A catalog of three seats stops** if one is dead and another reboots. [Five seats outlast that](catalog-seats.md). Statements must not be used for the member without a model of the catalog.
- **A disk that is put back to before it was given a replica** is still set aside as a whole. Beside a dead machine, that costs their shared shards the majority.
- **The keepers do not follow joiners while a node is silent** and not yet gone. A cluster that grows in that time still rests on its old keepers.
- **A machine whose memory is restored,** as from a snapshot of a running virtual machine, can bring back a withdrawn statement. It defeats the machine's mark in the same way.
- **Nothing was run on more than 36 nodes,** so the limit of 127 keepers has only a unit test.

[The keepers during a repair](keepers-during-a-repair.md) has the rules that were added afterwards.

## A wait for a late map

A rebooted node heeds no peer that has later keepers than its own map, so a late map delays it. In the simulator a map can be 10 s late.
`TestDiskThatWasLeftOutHidesNoWriteFromKeepers` met that wait in one of its 24 timings: the owner had its lease back, but the only other voter had yet to hear of a change of keepers, and a write that was sent once got `UNKNOWN`.
The story now demands an outcome within the usual limit before it goes on. Its checks of safety are unchanged.
