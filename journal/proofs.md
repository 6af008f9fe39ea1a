# A check of the proofs that no fix exists

Many of the known losses and wrong answers ended in the words "no fix is possible". Most of those proofs came from whoever had tried the fix.
So a reader who had written none of them went through them once, at `aca921a3`, and tried to beat each.

A proof passed only if it gave two histories that no participant can tell apart, **whatever new record or message a later format might add**.
For each we asked who hears of the difference between the two histories, and whether any of those is still there to say so.

One proof fell, and its fix is built. Two others had gaps. The entries on strangers, copies of a cluster, tokens, a device's clock and old disks after a recovery had their own attempts, which their pages tell.

## The verdicts

| Bug | Verdict | Why |
|---|---|---|
| [recovery-applies-a-refused-write](bugs/recovery-applies-a-refused-write.md) | **Fixed in format 9, if a node outside the shard stayed up.** Otherwise two histories. | The proof had only three nodes. In a larger cluster the others can be told where the next term began. The page was also wrong to say that a kept write doubles nothing. |
| [rolling-upgrade-loses-writes](bugs/rolling-upgrade-loses-writes.md) | Two histories | Only 1.0.0 runs until the write is lost. |
| [upgraded-record-fails-every-node](bugs/upgraded-record-fails-every-node.md) | Fixed before | |
| [upgraded-record-loses-sound-events](bugs/upgraded-record-loses-sound-events.md) | Two histories, **from a day after the damage on** | Until then an outcome's fingerprint can confirm a guess of whose a text is. That salvage was tried later, and brought no history back whole. |
| [old-cluster-serves-after-restore](bugs/old-cluster-serves-after-restore.md) | Two histories | The old nodes get no packet in either. |
| [two-bad-disks-lose-a-write](bugs/two-bad-disks-lose-a-write.md) | Two histories | Every disk that heard of the write has gone back. |
| [old-disk-and-reused-former-member](bugs/old-disk-and-reused-former-member.md) | Two histories, and a failed attempt | Every node that heard of the move is put back, lost or down. |
| [do-without-gives-up-a-paused-witness](bugs/do-without-gives-up-a-paused-witness.md) | Two histories | One holder is silent, and the other has gone back. The operator accepts that loss. |
| [old-outbox-backup](bugs/old-outbox-backup.md) | Two histories, and three failed attempts | The evidence is gone before a newer program first runs. |
| [restored-old-outbox-misses-a-second-id](bugs/restored-old-outbox-misses-a-second-id.md) | Two histories, and two failed attempts | Only the overwritten file had the second id. |
| [recovery-on-mended-clocks](bugs/recovery-on-mended-clocks.md) | Two histories, and [a failed attempt](measured-fences.md) | Nobody who heard the lost nodes' last time is left. |
| [restore-of-mended-clocks](bugs/restore-of-mended-clocks.md) | The same | The manifest was written before the clocks were mended. |
| [restore-on-slow-clocks](bugs/restore-on-slow-clocks.md) | The same | The backup and every clock are alike in both. |
| [lost-nodes-started-on-fast-clocks](bugs/lost-nodes-started-on-fast-clocks.md) | Two histories | A new id and a lost one have the same bytes. |
| [cut-after-a-small-leap](bugs/cut-after-a-small-leap.md) | **Two failed attempts, one of them new** | A fix exists, but it would stall all clients at every cut. No fix that only reads the logs is possible. |
| [id-reused-on-another-shard](bugs/id-reused-on-another-shard.md) | Two histories | A shard must serve while another is down. |
| Seven breaches of linearizability | **Three are proved to be the clocks' doing.** The evidence for four is gone. | See below. |

None of these pages named a fix as untried. Each of their scripts in `test/known` was run again, and each still showed its bug.

## The seven breaches

[The report](runs/fleet/thousand-nodes/audit.txt) prints three of the seven. Two say that a write took effect before it was sent, and the third that no order explains the key of the first.

The first can be settled with no clock. The audit found `saved` and `once` kept, and no write was left unsettled. So the totals of that counter form one rising chain, in which each is the result of exactly one write.
The write that was answered "too early" added 23 and got 113,284, so it had seen 113,261. That total is the result of only the other write, which added 33.
No node could have known that amount before the client sent it. So the answer did come after that sending, and it is the two timestamps that are wrong.
The second pair is alike: 225,950 is 225,910 plus 40. And one such pair is enough to make the third report.

The earlier argument went by the times in the ids, and was weaker than it looked. An id's time is only a lower bound, and by the ids alone the first pair is still reversed, by 83 ms.
The other four were not printed, and the traces are gone. [The same load on one clock](runs/fleet.md#a-thousand-nodes) showed none.

## The 177 cases, and the consumer's count

[The target's run](runs/target.md#two-audits-raised-an-alarm) left two more doubts. An audit called 177 reads or writes out of order while the load's clocks lay 131 ms apart, and a consumer that began late counted 142,889 writes too few. Both traces are gone.
So [a script](runs/flags-and-counts) repeats the stories on three real nodes, at 3,000 writes and as many reads a second, through a pause, a crash and a stop of all nodes.

The **nodes'** clocks lie 131 ms apart, in case that was the cause. The three loads share one true clock, so their trace can be audited with no allowance. The same trace is then audited again with each load's times shifted. We ran it three times.

| The loads' clocks | The audit's allowance | Cases of `fresh-reads` | `shard-order` | `linearizable` |
|---|--:|--:|--:|--:|
| One clock | none | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 90 ms apart | 50 ms each | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 131 ms apart | 50 ms each | 2,566, 3,002, 2,731 | 966, 1,408, 1,222 | 1,708, 2,291, 902 |

So the drift alone breaks the two promises that the run's audit named, in a history that is known to be sound, and the nodes' clocks break none. It can put a case up to 31 ms beyond the allowance, and the three that were printed were 5 to 12 ms beyond it.
The run's audit did not name `linearizable`. It checks only a sample of the keys for that, and our 30 counters are far busier than its were.

| The consumer | Writes that it lacked, of about 142,000 | The last of those was sent |
|---|--:|---|
| began before the load | 0, 0, 0 | |
| began `--from now`, 3.0 to 3.1 s into the load | 7,397, 7,210, 7,538 | 0.11 to 0.15 s after its process was started |

We compared the ids themselves, and not their count. A late consumer lacks only what came before its first page, and neither lacked anything from the faults. The first two runs ended in an alarm of the script's own: the early consumer also had six writes that the load makes for itself and does not trace.

**What this does not show.** The old figure itself can't be worked out. It is 1.1 s of that load, where a start "about three seconds" late should have cost more, and nobody measured that start. Nor can 177 cases whose trace is gone be cleared one by one. The repeat is also 44 times smaller in rate, and has no regions.

## Remnants that the known issues did not link

We also read what is left in each page that is not plainly "Fixed", or that has a paragraph on what is left, and that the known issues did not link.
These are the ones about a loss or a wrong answer.

| Page | What is left | Now |
|---|---|---|
| [catalog-forgets-an-edit](bugs/catalog-forgets-an-edit.md) | An operator does without the only node that has an edit of the catalog. | Two histories, with a script |
| [long-paused-node-passes-for-dead](bugs/long-paused-node-passes-for-dead.md) | A firewall that rejects connections makes a running node look dead to `do-without`. | Fixed. A silent node now always takes the operator's `--down`. |
| [saved-onto-what-is-cut-short](bugs/saved-onto-what-is-cut-short.md) | Damage at the destination that keeps an object's size shows only when that is read. | One more case was found and fixed. The rest is two histories, with a script. |
| [clients-leave-a-cluster-that-answers](bugs/clients-leave-a-cluster-that-answers.md) | Another cluster answers at most of a client's addresses while the rest are down. | Fixed for an unrelated cluster. The rest has two histories, and a script. |
| [old-machines-serve-beside-a-survivor](bugs/old-machines-serve-beside-a-survivor.md) | Old machines acknowledge a write in the first round trips after they meet the survivor. | A case of old-disks-serve-after-recovery |
| [upgrade-after-a-recovery](bugs/upgrade-after-a-recovery.md) | A follow-up that format 5 did leaves no sign. | A case of lost-claim-doubles-a-follow-up |
| [outbox-goes-back-in-time](bugs/outbox-goes-back-in-time.md) | The outcomes are gone. | The same as old-outbox-backup |
| [cut-after-a-leap-without-a-lineage](bugs/cut-after-a-leap-without-a-lineage.md) | Steps of under a second. | The same as cut-after-a-small-leap |
| [copy-follows-a-spared-voter](bugs/copy-follows-a-spared-voter.md), [member-of-a-copy-wins-a-real-vote](bugs/member-of-a-copy-wins-a-real-vote.md) | The shard has moved. | Cases of copy-meets-only-new-disks |
| [retired-key-expires-an-absent-write](bugs/retired-key-expires-an-absent-write.md), [second-node-undoes-a-retired-keys-roll](bugs/second-node-undoes-a-retired-keys-roll.md), [second-revocation-undoes-a-roll](bugs/second-revocation-undoes-a-roll.md), [token-ends-mid-queue-loses-write](bugs/token-ends-mid-queue-loses-write.md) | A queued write ends as `EXPIRED`. | Cases of revoked-token-expires-queued-write |

## A second reader's check

The arguments that this page itself added had no second reader. One who wrote none of them has since tried these, by reasoning alone. [The fences](measured-fences.md#a-second-readers-check) and [the waits after a reboot](volume-serials.md#a-second-readers-check) have their own results.

| Argument | Verdict |
|---|---|
| The seven breaches | It holds for the three that were printed. |
| The 177 cases, and the consumer's count | It shows a sufficient cause, and proves nothing about the old run, as it says. |
| [catalog-forgets-an-edit](bugs/catalog-forgets-an-edit.md) | **It holds only if no third node is up.** In a larger cluster, an edit could be confirmed only once any third node has saved the map. Edits are rare, so that would cost little. Today it is confirmed at once, and reaches the others a moment later. Not tried. |
| [saved-onto-what-is-cut-short](bugs/saved-onto-what-is-cut-short.md) | It holds for finding the damage at once. It does not show that a backup can't survive the damage, and the page names a way. |
| [clients-leave-a-cluster-that-answers](bugs/clients-leave-a-cluster-that-answers.md) | It holds for a rehearsal that was not declared, which has the same bytes as a real restore. The other cases were not checked. |
