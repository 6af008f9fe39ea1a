# The keepers during a repair

[Statements](statements.md) let a machine reboot beside a dead one. That held in calm, and failed during the repair itself.
The bugs lay between the balancer and the engine, and each of those had been tested only against a stand-in for the other.

## When the keepers may change

A change erases all statements. A dead node can't repeat its own, and nor can a replica that has rebooted and is still in doubt.
The balancer made such changes [at the end of a rebuild](bugs/last-rebuild-drops-the-statements.md), [during a reboot](bugs/keepers-change-under-a-rebooting-node.md) and [at the start of a removal](bugs/removal-ends-the-keepers-too-soon.md).

`cluster.Map.NextKeepers` still says which changes are safe. `survey/keepers.go` now holds such a change back while both of these are true:

- Some node is down, and some shard may have a voter that can't answer. That includes a shard that has no owner or is still moving.
- The present keepers can cover a reboot, not counting those that have been drained, and they are not [wearing out](bugs/dead-voter-wears-out-the-keepers.md).

If only the first is true, the change waits just until every shard has an owner and a majority that is in no doubt.

| Option | Verdict |
|---|---|
| Count a node in doubt as silent | Not enough. A reboot can begin just after any check. |
| Never change the keepers beside an absent voter | An operator could then not shrink a cluster that has a dead node, and lost keepers could not be replaced while a zone is dark. |
| Carry the statements over | Not built. Half of eight keepers and most of seven need not overlap, so a keeper can't simply keep them. Authors would have to deposit with both lists, after every node knows of the change. That takes a third edit and a new field in the map. |
| **Change them only while no statement is needed, or when they are too few to be of use** | Chosen. It needs no format, and no write depends on it. |

**One gap is left.** Beside a dead voter, so many nodes may be drained or get new disks that the keepers must change. A reboot that begins in the next second or two waits for the dead node. `status` warns meanwhile.

At first only keepers that were already too few were changed. For replaced disks that was one loss too late.

| When lost keepers are replaced beside a silent node | Verdict |
|---|---|
| At every new disk, as in 1.4.0 | Each refill would open the gap. |
| One loss before the change would be forbidden | Not enough. Twenty nodes would go down to twelve keepers, and a dark zone would then leave fewer than half. |
| That, and at the second lost keeper | Tried. On seven nodes it opened the gap during a refill beside a dead node that had no vote, and `TestRebootDuringARefillWaitsForNoUnrelatedNode` failed. |
| **The same, but one lost keeper is enough only while a node that is down has a replica** | Chosen. Otherwise the wait ends with the refill. |

## A statement about a replaced disk

Beside a voter that has lost its disk, a rebooted replica asked every node, because the two [may have moved the shard](bugs/old-disk-and-reused-former-member.md). So [any dead node stopped it](bugs/refill-waits-for-an-unrelated-node.md).
Beside a dead voter it asks nobody else, as the statement shows that there was no move. The only difference was that a link belonged to a node, and had to open for the refill.

A link is now open to one disk. If a replica has a voter on another disk of that peer, the withdrawal names the new disk, and the keepers keep the rest as a partial statement.
The author renews it like any other. If the old disk runs again, the link opens to it only after a withdrawal, and the voter counts as before.

| Option | Verdict |
|---|---|
| Remove the lost voter early beside any silent node | It would widen [early-removal-spoils-the-old-disk](bugs/early-removal-spoils-the-old-disk.md). |
| Trust a voter that has seen the refill begin | That [lost a write](bugs/replaced-disk-runs-again.md) before. |
| A second link for each replaced disk | A replica in doubt would withdraw its statement about the node when the new disk starts, and could make none about the old. |
| **One link, and a statement that leaves one disk out** | Chosen. |

It needs no format. The disk travels in the upper bits of the number that names the peer, and 1.4.0 reads only the lower 16.
A keeper of that version drops everything on such a withdrawal, and is never sent a partial statement. An author of that version withdraws everything.

## The line `keepers`

It used to count keepers. Each node now reports the shards for which it has deposited a statement that the engine would accept, and the statements that it holds.
The line warns unless most keepers hold each one that a reboot would need. Nodes of 1.4.0 report neither, so during an upgrade it may warn without need.

## The test

`balanced_test.go` in the simulator runs the real balancer on five to nine nodes, with one dead. It reboots a machine at most steps of a rebuild, a removal, a drain and a refill, whenever `status` would give no warning.
Three reboots in ten come with a disk that is put back. Every shard must serve again unaided.

It found [one more bug](bugs/new-voter-has-no-statement.md), whose fix took four tries.

| We first thought | What showed otherwise |
|---|---|
| A promotion can wait two seconds. | A story in which a move must end during a pause of 12 s failed. A learner now states at once. |
| Then 0.6 s on the owner's clock is enough. | A learner that had lost power still counted as live. It must now acknowledge something that was sent after that time. |
| The time begins when the learner has its snapshot. | On a node that has just rebooted, the new replica is in doubt for half a second. The time begins when it answers. |
| A voter is present if its node answers. | Two planted bugs went uncaught, because the keepers changed before the owner had noticed a new disk. |

The test leaves out a disk that is put back to before it got a replica, which [is still set aside whole](statements.md#what-is-left).

## What we measured

These ran at the commit "sim: hold a refill's copies until the first reboot", on a crowded machine.

**Fresh seeds.** We ran 7,500 with a minority away and 2,500 with forks as well, in blocks of 500 from 15000000022000000, of which every fourth had forks. None gave a wrong answer.
Seeds 15000000022001483 and 15000000022007010 fail, as [a disk is taken for a fork](bugs/old-disk-forks-from-a-fellow.md). So does 15000000021000228, of a run that was cut short.
Of [the five that failed in 1.4.0](runs/seeds-1.4.md), 15000000011012482 and 15000000011012661 still do. The other three now have other histories, and their causes are not mended.

**Nine real nodes,** with 18 shards and a client on each. One died, and the others rebooted in turn until it was rebuilt, whenever the line `keepers` had no warning.
All 20 runs ended with no operator. They had 167 reboots, 136 of them while the dead node still voted. Of 491,545 writes none was answered wrongly, and the longest wait was 5.2 s, which includes up to 3 s of being off.

A copy begins anew when a node that it needs reboots. In a first trial with 100 kB/s and a reboot every 9 s, no copy ended in three minutes, though the shards served. The runs above had less data and twice the rate.

## Seeds after the later fixes

These ran with format 10 as the newest, at the commit "identity: keep the note of a run that gave its word, and trust a proven volume". Each family had four blocks of 290, from 33,000,000 past its first seed and then at each thousand. None gave a wrong answer.

| Family | Seeds | Failed |
|---|--:|---|
| A minority away | 1,160 | 15000000033000280 |
| The same, with forks | 1,160 | None |
| Forks | 1,160 | 6005000000033002024 |

Both still fail, and we only read their stories. In the first, three of seven keepers had lost their disks and a fourth died before the change had ended, so no link could open after a reboot. [That wait is known](statements.md#what-it-costs).
In the second, two real disks took themselves for behind a copy's, by the table's older rows, and the simulated operator does not let those do without each other. We did not check whether the longer memory of runs that gave their word brought that about.

Seed 15000000011012661 now has another history, and passes. The check of time that it failed is unchanged, and so is the engine's wait.

## Two faults that still need a person

**All power fails, and one machine stays off.** The two histories of [statements.md](statements.md#what-must-still-wait) stand. [A volume's serial](volume-serials.md#it-cant-end-the-two-waits-that-are-left) does not tell them apart.

**A machine reboots on six nodes while a zone is dark.** Take a shard on A, B and C, where C and D are dark and A has rebooted. B, E and F hold A's statement about C.
But A, C and D are half of the nodes, and half may serve. They could have opened the link and confirmed a write, unseen by the other three, before A was put back.
Nor can the keepers be changed to the four that run, as a disk that is put back brings the old list with it.
To mend this, a link would have to need over half of the keepers. A node that restarts while exactly half are down could then not rejoin, and all nodes would have to agree on that by a new format. It was not built.
