# old-cluster-serves-after-restore

**State.** Fixed for an old cluster that the restore reaches. Open for one that is off or out of reach and comes back later, until its continuous backup has retired it. No fix is possible for the seconds before that, or without such a backup.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format. The old nodes receive no packet in either, so a new message or record can't reach them.
They could only depend on something outside the cluster, or on an operator, at every start. The table below has both.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** A cluster is stopped, and restored into a new one, which answers NOT_APPLIED for an id from before. The old machines then
start again, as after a loss of power. Nothing fences them, so a copy of that id applies there. The same happened if the old cluster had never stopped.

**Cause.** A restore needed only the backup, and neither looked for the old cluster nor left a trace on it.

**Fix.** Each cut records the nodes' addresses. A restore asks them all before it begins, and again just before it opens the cluster, and fails if a node of the old cluster answers (`backup/predecessor.go`).
It goes on once that is stopped or **retired**. `waybill retire` closes a cluster to clients in its map, so that it stays closed after any restart. It can still be backed up, so a planned change of clusters loses nothing.

A restore never closes the old cluster by itself: one that it reaches is most often the live one, beside a rehearsal. For that there is `--beside-old`.

**Cost.** A restore beside the running cluster now needs that flag. Addresses that are silent cost up to 8 s for each 256. `retire` needs format 4, and the catalog.
Backups of 1.0.0 have no addresses, so their old cluster is not looked for.

**Second fix.** The old cluster's continuous backup shares the destination with the restore. So once the new cluster is open, the restore leaves an empty object there, and that backup, which looks every five seconds, retires the old cluster (`backup/succession.go`).
It then deletes the object, so that `retire --undo` lasts. It goes on making cuts, which keep what the old cluster took meanwhile.

A rehearsal must never close the live cluster. So a restore leaves no word with `--rehearsal` or `--beside-old`, nor unless the backup has plainly stopped: it made no cut during the restore, and is three of its intervals late.
Nor does it if it saw the old cluster retired, as that may be undone on purpose. What remains is a rehearsal with neither flag, which can write to the destination, reaches no live node, and runs while the backup is down.
That is the same as a real restore, and against the manual's first step. It costs the live cluster an outage until `retire --undo`, and no data.

**What can't be fixed.** These two histories are the same to the old cluster:

1. All its nodes lose power, and start again.
2. All its nodes lose power, a backup is restored elsewhere, and they start again.

In the first it must serve, and apply an id that it has not seen. So it does in the second. And the restore can't tell the second from a third, in which they have burnt, and in which it must open. These were considered:

| Way | Why not |
|---|---|
| A restore demands a flag that says that the old cluster is gone | Every real restore would give it, and it stops no machine from starting. It would also break the scripts that restore today |
| Without that flag, the restored cluster says `LOST` for `NOT_APPLIED` | The script would pass, but the old cluster would still acknowledge writes that are lost, and any newer id could apply in both. And each outbox would give up its write in flight, where now it issues that again |
| The restored cluster keeps trying to retire the old one | That serves from its start until it is reached. And a rehearsal during an outage would close the real cluster |
| Nodes serve only under a lease from the backup's destination | They have no way there, by design, and its outage would stop all writes |

The operator must keep the old machines off, or clients away from them.

A second look found one more way: every loss of power waits for an operator's word that no restore was made. That turns a common fault into an outage, and only moves the same duty to that word.
A lineage in an id can't help an id that was made before the restore, as the script's is.

**Test.** `TestARestoreTakesThePlaceOnlyOfAClusterThatServesNoMore`, `TestARestoreStaysClosedIfTheOldClusterComesBack`, `TestTheOldClustersBackupRetiresItAfterARealRestoreOnly` and `TestRetiringNamesTheNodesThatMayNotKnow` in `test`.
`test/known/old-cluster-serves-after-restore` plays the second history, and is expected to fail.
