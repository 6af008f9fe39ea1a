# recovery-applies-a-refused-write

**State.** Fixed from format 9 on, if a node outside the shard has witnessed the next term. Otherwise the id says `LOST`, the writes are listed, and a flag drops them.

**Verdict** of [the independent check](../proofs.md). The proof below holds only if the survivor is the one node that is left, as in a cluster of three.
A larger cluster has other nodes that were up when n2 and n3 went on, and they can be told which history it was. That fix is built, and told under "Witnesses".

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** An owner logs a write that never commits. The other two replicas go on, and answer its cancel with NOT_APPLIED.
Their disks are then lost, and `shard recover` revives the shard from the old owner, with that write applied.

**Cause.** A recovery keeps all of the survivor's log, and nothing that is left says whether its last entries committed. These two histories are the same to n1, in every byte of its disk and its memory, and in every packet:

1. n1 owns the shard, logs a write and sends it. It hears nothing more. n2 and n3 have got the write, go on, and answer its retry with `APPLIED`.
2. n1 logs and sends the same write. It hears nothing more. n2 and n3 have not got it, go on, and answer its cancel with `NOT_APPLIED`.

In both, the disks of n2 and n3 are then lost. Keeping the write is wrong in the second, and dropping it loses an acknowledged write in the first.
A follower is no better off: the entry that it got last may have been acknowledged, or its owner may have crashed before its own sync, and then have refused the id.

**Fix.** None can be right in both. `shard recover` now lists each such write as **in doubt**, by its id and key, and the operator chooses. With `--drop-in-doubt` they are given up, their ids get `EXPIRED` with `LOST`,
and no refusal is ever overturned. That is the choice if the survivor is known to have been cut off while the others went on.
The list leaves out [what a surviving owner knows to have committed](drop-in-doubt-loses-known-write.md).
Either way the id [gets `LOST`](recovery-changes-a-result.md). The reverse, [an applied write that turns out refused](recovery-refuses-an-applied-write.md), is fixed.

We tried dropping by default what the survivor had proposed and never answered. That lost the write of the first history, and [was undone](recovery-drops-a-write-it-holds.md).
Dropping all that is in doubt would be worse: after a plain loss of power nearly every busy shard has acknowledged writes in doubt, while a refused one takes a cut-off survivor besides.

**A second look** found three choices in that proof, and none that can go the other way:

| Instead | Why not |
|---|---|
| n2 and n3 refuse no id while n1 is away, as it may hold that id. | A cancel or a failed condition would then stay `UNKNOWN` until one dead node is back, and so would its client's later writes to the shard. The requirements give a failover 10 s. |
| They acknowledge only once a majority *knows* of the commit. | n1 need not be in that majority, so it is as unsure as before. |
| The verb stops until the operator has chosen. | The operator knows no more than n1, and `--accept-loss` is promised to revive every shard. |

We once wrote here that to keep the write doubles nothing, as a second issue of it under a new id is lost with the two disks. That is so only if the client was quick.
One that got `NOT_APPLIED`, and issues the write again after the recovery, has it in the record twice. That is why the verb's list must be checked.

**Witnesses.** Raft never commits an entry of an old term at or after the index at which a later term began. So that one index tells the two histories apart.

- Each new owner tells up to three nodes outside the shard where its last eight terms began (`shard/terms.go`). It repeats that twice a second while a member is not live, which covers a lost packet and a witness that restarts.
- The witnesses keep the latest word, and save it in a file within 2 s (`node/terms.go`). `shard recover` gathers it with the replicas' reports.
- The recovery leaves out the survivor's entries from that index on, and says how many writes those were. None of them can have been acknowledged, so it asks the operator nothing.
- A word that contradicts what the survivor knows to have committed is from another history, such as a copy's. No witness of that shard is then believed.

| Other way | Why not |
|---|---|
| The owner waits for a witness before it refuses an id | A shard would then need more than its own majority to serve. |
| The witnesses log the word, in place of the file | That adds a kind of record to every node's log, which each checkpoint would have to repeat, and needs a new format. |
| `shard recover` reads the terms from a backup | It would help a cluster of three, which has no witness. But the verb would need the backup's place and key, and a backup that has the later term is itself a better source than the survivor. Not built. |
| Tell all nodes | A lost zone would then cost each of hundreds of shards a message to each of hundreds of nodes. |

**In the simulator,** 3,000 seeds of disasters in format 9 made 3,796 recoveries of a shard. These counts are from before the word was repeated.

| The cluster | Recoveries | Those that left entries out | Refused writes left out | Refused writes kept |
|---|--:|--:|--:|--:|
| has nodes outside the shard | 976 | 50 | 6 | 0 |
| has none | 2,820 | 0 | 0 | 23 |

The check that a recovery keeps every answered write that a survivor holds is unchanged, and passed in all.

**Cost.** Three small messages for each change of owner, and six a second for each shard that lacks a member. A witness rewrites its file at most every 2 s, and only after an owner has changed. No write waits for any of that.

**What is left.** Nobody can tell if every node is a replica of the shard, or if all the witnesses stopped within 2 s of their first word of the term. Nor can they if the shard has had over eight terms since the survivor's, and the eighth last began after its log ends.

**Test.** `TestARecoveryLeavesOutAWriteThatALaterOwnerRefused` and `TestARecoveryKeepsAWriteThatALaterOwnerAcknowledged` in `internal/verify/sim` play the two histories on five nodes. The first fails without the witnesses.
`TestRecoveryLeavesOutWhatAWitnessKnowsToBeOverwritten` in `test` does so on real nodes, and `TestAWitnessKeepsItsWordThroughARestart` with a restart of all witnesses.
`TestRecoveryListsTheWritesInDoubtAndCanDropThem` in `test`. `test/known/recovery-applies-a-refused-write` plays the second history without the flag, and is expected to fail.
