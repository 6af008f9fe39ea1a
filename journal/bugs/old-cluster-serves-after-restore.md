# old-cluster-serves-after-restore

**State.** Open: no fix is possible.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** A cluster is stopped, and restored into a new one, which answers NOT_APPLIED for an id from before. The old machines then
start again, as after a loss of power. Nothing fences them, so a copy of that id applies there.

**Cause.** A restore needs only the backup, so it leaves no trace on the old cluster. These two histories are the same to that:

1. All its nodes lose power, and start again.
2. All its nodes lose power, a backup is restored elsewhere, and they start again.

In the first it must serve, and apply an id that it has not seen. So it does in the second. Nor can the new cluster withhold its refusal until it knows better: it can't tell a cluster that is gone from one that is off.

**Fix.** None is possible from within the two clusters. These were considered:

| Way | Why not |
|---|---|
| A restore closes the old cluster if it reaches it | It does not reach one that is off. One that it reaches is most often the live one, beside a rehearsal or a look at an earlier time |
| A restore demands a flag that says that the old cluster is gone | Every real restore would give it, and it stops no machine from starting. It would also break the scripts that restore today |
| Nodes serve only under a lease from the backup's destination | They have no way there, by design, and its outage would stop all writes |

The operator must keep the old machines off, or clients away from them.

**Cost.** None.

**Test.** `test/known/old-cluster-serves-after-restore`, which is expected to fail.
