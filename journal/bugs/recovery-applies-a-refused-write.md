# recovery-applies-a-refused-write

**State.** Fixed where the survivor is the owner that logged the write, and its machine has stayed up. Open for the rest, where no fix is possible without losing writes that the survivor helped to acknowledge.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** An owner logs a write that never commits. The other two replicas go on, and answer its cancel with NOT_APPLIED.
Their disks are then lost, and `shard recover` revives the shard from the old owner, with that write applied.

**Cause.** A recovery kept all of the survivor's log, since a disk does not say whether its last entries committed: a commit is logged only with the next entry.

**Fix.** A leader knows what its disk does not: how far it has answered. It notes that for each shard in its machine's memory, beside the node's mark, before any answer leaves (`identity.Lead`).
If the survivor led in the last term of its log, a recovery keeps its entries only that far. The others are listed by id and key, and their ids get `EXPIRED` with `LOST`.
No write is given up that was acknowledged on the strength of a survivor's copy: a later leader that had counted it would have left an entry of its own term there.

Any other survivor's last entries are kept, and listed as **in doubt**. `--drop-in-doubt` gives those up too, and then no refusal is ever overturned.

**Cost.** A store to memory for each entry that a leader applies. `--drop-in-doubt` needs format 4. And some writes are now `LOST` that used to be kept:

- Those in flight at an owner when its followers die. Nobody was told that they had applied.
- Those that a later owner, of which nothing is left, had also got and acknowledged. The survivor can't tell these from the refused ones, so one of the two must be got wrong.
  We chose the error that is listed, that the operator has accepted, and that the client is told of, over the one that silently breaks a final answer.

In the simulator's 3,461 recoveries of a shard (`TestDisasterSeeds -seeds 12000`, with counters added to `recoverLost`):

| | Refusals that applied after all | Other answers that changed | Acknowledged writes lost |
|---|--:|--:|--:|
| Keeping the whole log | 6 | 17 | 1,998 |
| Now | 1 | 1 | 2,054 |

The simulator used to demand every answered write in a survivor's log. It now excuses exactly the second kind above, and demands in turn that such a survivor overturns no refusal.

**What can't be fixed.** These two histories leave the same disk, and the same empty memory:

1. n1 owns the shard, and logs a write. n2 and n3 sync it, and n1 answers `APPLIED`. Its machine loses power before the next entry.
2. n1 logs the same write, but it reaches nobody. Its machine loses power. n2 and n3 go on, and answer its cancel with `NOT_APPLIED`.

In both, the disks of n2 and n3 are then lost. Keeping the write is wrong in the second. Dropping it loses, in the first, a write that the survivor itself acknowledged.
A second sync before each answer would tell these two apart, at twice the wait for every write. It would not help a follower, for which these are the same:

3. n1 sends a write to n2, both sync it, and n1 answers `APPLIED`. n2 hears no more.
4. n1 sends it to n2, and crashes before its own sync. n2 hears no more. n1 and n3 go on, and refuse the id.

After a plain loss of power nearly every busy shard is in the first or third case, and the others take a cut-off survivor besides. So the default keeps these writes.

**Test.** `TestRecoveryGivesUpWhatItsOwnerNeverAnswered`, `TestRecoveryKeepsWhatItsOwnerAnsweredLast` and `TestRecoveryListsTheWritesInDoubtAndCanDropThem` in `test`, and the planted bug
`recovery-keeps-what-its-owner-never-answered`. `test/known/recovery-applies-a-refused-write` plays the second history, and is expected to fail.
