# Trusted disks

On three machines, one death and one reboot stop every shard until a person runs `node do-without`. So does a loss of all power after which one machine stays off, on any number of nodes.
In format 9, an operator can end both waits in advance with `waybill config set trust-disks on`. The setting is off by default, and [the manual](../docs/operators/nodes.md#trust-the-disks) says what it risks.

## The problem

[Statements](statements.md#what-must-still-wait) can't help in these two cases, and nothing else can. "C is down and A reboots" looks the same as "A and C commit while B is cut off, C stops, and A's disk is put back".
Most Raft systems serve in both histories, and lose the write in the second. An operator who knows that the second can't happen had no way to say so.

## The design

A rebooted replica still asks its voters how far they have got. With the setting on, it goes on without those that are away (`shard/trust.go`).

| Rule | Why |
|---|---|
| Nothing may tell against the disk: no copied files, no damaged end of the log, and no mark that it fails. | The setting stands in for missing evidence, and overrules none. An empty disk is a new member anyway. |
| A majority must answer, and the map of each must have the setting on. | A disk that is put back after the setting was turned off has a map in which it is still on. |
| A voter that runs is still asked, and the node first waits a second for its peers. | If the operator's statement is false, the peers that are up still catch an old disk. |
| No member may be at odds with the disk, or be back after it was done without. | That is evidence of a copy of the cluster. |
| The absent voter is noted neither as skipped nor as spared. | It can then take another's place as soon as it returns, and the catalog's member does not wait for it. |

**Turning it on** needs all listed nodes to be ready, as a disk may have been put back while that was allowed. It takes two edits of the map (`cluster/trust.go`).
The first only announces the setting, and all nodes must have that edit before the second. So any survivor of a disaster knows that the lost disks may trust themselves.

**Turning it off** is one edit, which is made even while nodes are away. But a node that has not heard could still be a majority with a disk that is put back. So the command fails, and names that node, until all have the edit.

**`shard recover`** refuses without `--old-disks-wiped` in any cluster in which the setting was ever announced. Two old disks that boot again would otherwise serve by themselves.

| Option | Verdict |
|---|---|
| Treat each start as proven | Rejected. It goes by the disk's own map, so the setting could never be turned off safely. The planted bug `trust-goes-by-its-own-map` shows the loss. |
| One of the ordinary settings, with a founder's flag | Rejected. A restore would carry the statement over to other machines, and 1.3.0 would drop the field. |
| Lift the demand for wiped disks once all nodes have heard "off" | Not built. A node that answers from a new disk says nothing of its old one, so that would need a list of all disks that ever had the setting on. |

## What we measured

Of 2,000 fresh seeds of the family `TrustSeeds`, a replica went on by the setting in 1,041, and none gave a wrong answer. One failed, 7750000000001001397:
half a minute after the setting was turned off, a disk that had been put back five times [passed for a fork](bugs/old-disk-forks-from-a-fellow.md). That is fixed.

Each of the three planted bugs in `planted_trust_test.go` loses a write in its story.

    go test ./internal/verify/sim -run 'TestSeeds$' -v -first 7750000000001000000 -seeds 2000
    go test ./internal/verify/sim -run 'PlantedBugs/^trust-' -planted -v

On three real nodes with one dead, all shards and the catalog served again 2.2 s after one reboot, and 4.6 s after both of the others had rebooted. That is one run of `TestTrustedDisksServeBesideADeadMachine`, with no load.
We also ran the same faults once with a retrying client on each of 64 shards, on two busy cores. Of 13,766 writes none was answered wrongly, and the longest wait was 6.9 s, which includes a second of being off.

## What is left

- The simulator has no catalog and no `shard recover` command, so only `test/trust_test.go` covers those.
- A node counts as having heard "off" once it acts on that map, even if it has failed to save the map.
- A real loss of power may damage the end of a log. That disk then shows a loss, and waits as before.
