# An independent test of time, and of replicas that missed a move

It ran on real processes at 30a3139f, on two cores that were full. So it says little of waits.

## Time

Each node had clocks of its own. A client set deadlines, retried ids around the end of a 20 s window, and used tokens around their ends.
As a control, all monotonic clocks leapt by half a second at a time, and the check named early records, ids and tokens.

| Nodes | Faults | Result |
|---|---|---|
| 3, for 30 minutes | 189 kills, reboots, pauses, cuts, outages, steps, suspensions and leaps | Of 6,309 deadlines, the earliest was 0.64 s early, where a second is allowed. None of 6,421 ids expired early. **Two of 1,122 tokens did**, by up to 0.4 s, each after a leap. Nothing came back. |
| 3 for 10 minutes, and 12 for 4, with the fix below | Restarts on clocks up to an hour faster each time, cuts, and a leap just after a suspension | Of 2,730 deadlines, the earliest was 0.41 s early. Ids expired early, as the manual says, and those known to have applied had their `original`. Nothing came back. |
| 12, for 4 minutes | Wall clocks up to 490 ms apart; pauses, cuts, steps, and a leap just after a suspension | Their times were mostly within 5 ms. Of 755 deadlines, 831 ids and 145 tokens, none ended early or came back. |
| 12, for 100 s | One monotonic clock leaps, by 0.9 s to an hour | **[36 of 108 tokens ended early](../bugs/one-leap-ends-tokens-early.md)**, and 34 of 113 at 11942f21. One id expired 0.2 s early, with its `original`. |

## Trust

- **Found:** [a replica that had missed a move waited for good for drained nodes](../bugs/missed-move-waits-for-old-peers.md). That is fixed, and a part is left.
- The shard served after four missed moves, and after both old peers were emptied.
- Six nodes ran under load while one after another missed up to three moves, some with an emptied disk, and another was killed as soon as it was ready. No answer was wrong.
  **That run failed** for six waits of up to 10.6 s. A node was killed 2 s after another's start, which took 12 s on those cores. The same command was run once more after the fix, with less beside it. The longest wait was then 1.6 s.
- With the fix, three nodes had long absences, emptied and old disks under load. Those 249,127 lines broke no promise.
- With the fix, `replicas` went to and fro between 3 and 5, beside emptied and old disks, and absences of over `--replace-after`. Its 215,560 lines broke no promise, and the longest wait was 2.6 s.
- A member missed an edit of the catalog, and all rebooted. The catalog came back with all disks, with one emptied, and after `do-without`.
- `shard recover` refused after 9 s for a dead node, and after 18 s for a paused one. It went through when called just as a node was started.
- A copy's disk came back at a reboot of all. Nothing served, and `status` named the fork. Once that disk was emptied, the real total was served.

## Tests that were replaced

| Test | Verdict |
|---|---|
| The simulator's `divide` | No checker changed. But seeds no longer play a real node that was paused since the copy, and is then overwritten. The promise needs that both have served, so it is kept. |
| `catalog-forgets-an-edit` | The new test is as strict about the wait. That the edit survives is left to `TestMembersThatAreBehindDoNotElectEachOther`, which is as before. |
| The planted bugs `fork-heeded`, `fork-given-way-to`, `fork-of-an-empty-original-unseen` and `fork-fits-a-new-members-log` | Each is caught. The first now shows only that a fork is named, and the second covers its data. `reboot-waits-on-for-the-longest-log` has the same edit. |
| `laggard-puts-off-deadlines`, `TestAFailoverPutsOffNoDeadline` | Stricter. The old story, whose pause began after the write, passes too. |
| The load's check of deadlines | Stricter: by shard and in tenths of a second, with less slack. It still excuses a failover. |
| The recorder's check of deadlines | Stricter on clean links, and **looser** on slow or lossy ones, as the manual now is. Neither touches the check for an early end. |
| `starting-node-trusts-own-clock`, `restore-of-mended-clocks` | They play what is left, with the same kind of verdict. |

## Proofs that no fix is left

These were read, and no fix was built.

| Bug | Do the two histories look the same? |
|---|---|
| `recovery-applies-a-refused-write`, `two-bad-disks-lose-a-write`, `old-disk-and-reused-former-member`, `do-without-gives-up-a-paused-witness` | Yes, to every node that runs. Only clients know better. |
| `old-disks-serve-after-recovery`, `old-cluster-serves-after-restore` | To the nodes, yes. A client that has seen the new history can tell, so reads that carry a lineage would be a fix in part. |
| `old-disks-spare-the-survivor`, `left-out-disk-vouches` | Yes. But they are a price of sidelining, which was a choice. |
| `saved-before-it-is-read-back` | Only until the object is read. It too is a choice, as 1.1.0 waited. |
| `upgraded-record-loses-sound-events` | Yes, once the key is compacted. Before that a fix works, and was not kept. |
| `recovery-on-mended-clocks`, `restore-of-mended-clocks`, `restore-on-slow-clocks` | Yes, for ids without a lineage. |
| `starting-node-trusts-own-clock`, `token-returns-after-a-long-outage` | Yes, as the nodes have no other clock to ask. |
